package nearjoin.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import nearjoin.client.ClusterClient;
import nearjoin.client.Patience;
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
@Command(name = "trail", description = "List who changed the cluster, and who read which record.")
final class TrailCommand extends ClusterCall {
  private static final int NAMED_RECORDS = 4;
  private static final String NO_ANSWER = "begun; it may have taken effect";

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

  @Override
  void execute(Terminal terminal, ClusterClient client) throws InterruptedException {
    List<String> nodes = client.voters().get(Target.of("members")).findValuesAsText("office");
    if (office != null && !nodes.contains(office)) {
      terminal.progress("The cluster has no office '" + office + "' now.");
    }
    Replies<List<JsonNode>> replies = Parallel.askEach(nodes, node -> entriesOf(client, node));
    List<JsonNode> entries =
        replies.answers().values().stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparing(entry -> Instant.parse(entry.path("at").asText())))
            .toList();
    json.print(
        terminal,
        Json.object().putPOJO("entries", entries).putPOJO("not_asked", replies.failures().keySet()),
        () -> table(entries).print(terminal));
    terminal.flush();
    if (!replies.failures().isEmpty()) {
      NearjoinException first = replies.failures().values().iterator().next();
      throw new NearjoinException(
          first.code(),
          "This lacks the trails of %s. %s"
              .formatted(String.join(", ", replies.failures().keySet()), first.getMessage()));
    }
  }

  private List<JsonNode> entriesOf(ClusterClient client, String node) throws InterruptedException {
    Target target =
        Target.of("trail")
            .with("since", Instant.now().minus(since))
            .with("by", by)
            .with("office", office)
            .with("id", id);
    Patience once = new Patience(Patience.DEFAULT.silence(), Duration.ZERO, _ -> {});
    try (InputStream lines = client.office(node).connection().with(once).stream(target)) {
      List<ObjectNode> entries =
          Json.MAPPER.readerFor(ObjectNode.class).<ObjectNode>readValues(lines).readAll();
      return entries.stream().<JsonNode>map(entry -> entry.put("node", node)).toList();
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.UNREACHABLE, "The trail of " + node + " broke off.", e);
    }
  }

  private static Table table(List<JsonNode> entries) {
    Table table = new Table("TIME", "NODE", "BY", "FROM", "WHAT");
    for (JsonNode entry : entries) {
      table.row(
          entry.path("at").asText(),
          entry.path("node").asText(),
          entry.path("by").asText(),
          entry.path("from").asText(),
          entry.has("read")
              ? "read " + records(entry.path("read"))
              : "%s %s (%s)"
                  .formatted(
                      entry.path("call").asText(),
                      entry.path("body"),
                      entry.path("status").asText(NO_ANSWER)));
    }
    return table;
  }

  private static String records(JsonNode idsByOffice) {
    List<String> names = new ArrayList<>();
    idsByOffice.forEachEntry(
        (home, ids) -> {
          if (ids.isEmpty()) {
            names.add("all records of " + home);
          }
          ids.forEach(each -> names.add(home + " " + each.asText()));
        });
    int others = names.size() - NAMED_RECORDS;
    return String.join(", ", names.subList(0, Math.min(NAMED_RECORDS, names.size())))
        + (others > 0 ? " and " + Units.count(others) + " more" : "");
  }
}
