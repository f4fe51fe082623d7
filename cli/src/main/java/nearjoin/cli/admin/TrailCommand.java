package nearjoin.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cli.command.ClusterCall;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.TrailOutput;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Merges the audit trails of all nodes. */
@Command(
    name = "trail",
    description = "List who changed the cluster, and who read which record.",
    footer =
        """

        A change without a status was begun, and may have taken effect. Writes and verdicts
        have their own histories. While neither disk has room, a node refuses the calls that
        it would note. A node whose disks were lost or went back states a gap, unless it had
        reported nothing to the voters since.\
        """)
public final class TrailCommand extends ClusterCall {
  @Option(names = "--since", paramLabel = "TIME", description = "How far back. Default: 30d.")
  Duration since = Duration.ofDays(30);

  @Option(names = "--by", paramLabel = "NAME", description = "Only this credential's calls.")
  @Nullable String by;

  @Option(names = "--office", paramLabel = "OFFICE", description = "Only reads of its records.")
  @Nullable String office;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "With --office: only reads of this record.")
  @Nullable String id;

  @Option(
      names = "--accept-gaps",
      description = "Exit 0 although a node may have lost entries with a disk.")
  boolean acceptGaps;

  @Override
  public void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    JsonNode members = client.voters().get(Target.of("members"));
    List<String> nodes = members.path("members").findValuesAsText("office");
    Set<String> voters =
        members
            .path("members")
            .valueStream()
            .filter(it -> it.path("voter").asBoolean())
            .map(it -> it.path("office").asText())
            .collect(Collectors.toSet());
    Set<String> retired = new ConcurrentSkipListSet<>(retiredLately(members));
    if (office != null && !nodes.contains(office)) {
      terminal.progress("The cluster has no office '" + office + "' now.");
    }
    Replies<Boolean> replies;
    try (TrailOutput output = new TrailOutput(json.wanted)) {
      replies =
          Parallel.askEach(
              nodes,
              node -> {
                boolean hasGap = copyEntries(client, node, output);
                // Any node lists the members, but only voters know who has retired.
                if (voters.contains(node)) {
                  Connection voter = client.office(node).connection().once();
                  retired.addAll(retiredLately(voter.get(Target.of("members"))));
                }
                return hasGap;
              });
      output.print(
          terminal, Stream.concat(replies.failures().keySet().stream(), retired.stream()).toList());
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED, "The trail cannot be sorted in the temporary folder: " + e, e);
    }
    terminal.flush();
    if (!replies.failures().isEmpty()) {
      NearjoinException first = replies.failures().values().iterator().next();
      throw new NearjoinException(
          // A node whose disks fail is missing, whether or not it had sent a line.
          first.code() == ErrorCode.DISK_FAILED ? ErrorCode.UNREACHABLE : first.code(),
          "This lacks the trails of %s. %s"
              .formatted(String.join(", ", replies.failures().keySet()), first.getMessage()));
    } else if (!retired.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.UNREACHABLE,
          "This lacks the trails of %s, retired within --since, or at a time that the voters have lost. Read the folder 'trail' there."
              .formatted(String.join(", ", retired)));
    }
    List<String> withGaps =
        nodes.stream().filter(it -> replies.answers().getOrDefault(it, false)).toList();
    if (!withGaps.isEmpty() && !acceptGaps) {
      throw new NearjoinException(
          ErrorCode.UNREACHABLE,
          "The trail of %s may have lost entries with a disk, in the times shown as gaps. Use --accept-gaps, or a shorter --since."
              .formatted(String.join(", ", withGaps)));
    }
  }

  private List<String> retiredLately(JsonNode members) {
    return members
        .path("retired_at")
        .propertyStream()
        .filter(it -> Instant.parse(it.getValue().asText()).isAfter(Instant.now().minus(since)))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether a gap is among them. */
  private boolean copyEntries(ClusterClient client, String node, TrailOutput output)
      throws InterruptedException {
    Target target =
        Target.of("trail")
            .with("since", Instant.now().minus(since))
            .with("by", by)
            .with("office", office)
            .with("id", id);
    try (InputStream lines = client.office(node).connection().once().stream(target)) {
      MappingIterator<ObjectNode> entries =
          Json.MAPPER.readerFor(ObjectNode.class).readValues(lines);
      boolean hasGap = false;
      while (entries.hasNextValue()) {
        ObjectNode entry = entries.nextValue();
        hasGap |= entry.has("missing_since");
        output.add(entry.put("node", node));
      }
      return hasGap;
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, "The trail of " + node + " broke off.", e);
    }
  }
}
