package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Units;
import nearjoin.client.Connection;
import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The groups of records that a run's pairs connect. */
@Command(
    name = "clusters",
    description = "List groups of connected records: new first, then largest.")
public final class ClustersCommand extends PagedCall {
  private static final int NAMED_OFFICES = 4;
  private static final int MOST_CLUSTERS = 10_000;

  /** Even with the longest ids, so many stay well within the bytes that a client accepts. */
  private static final int MEMBERS_IN_AN_ANSWER = 20_000;

  @Option(names = "--limit", paramLabel = "N", description = "How many, up to 10000. Default: 50.")
  @Nullable Long limit;

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "List up to N records of each, and at most 100.")
  @Nullable Integer members;

  @Mixin SelectionOptions selection;

  @Mixin RunOption run;

  @Override
  CompleteRunOption source() {
    return run;
  }

  @Override
  Target narrow(Target list) {
    return selection.addTo(list).with("members", members);
  }

  @Override
  JsonNode window(Connection voters, Target list) throws InterruptedException {
    long step = Math.max(1, MEMBERS_IN_AN_ANSWER / Math.max(1, members == null ? 0 : members));
    // A limit that is out of range goes to the voter whole, to be refused there.
    if (limit == null || limit <= step || limit > MOST_CLUSTERS) {
      return super.window(voters, list.with("limit", limit));
    }
    JsonNode page = super.window(voters, list.with("limit", step));
    Target sameRun = run.number == null && !run.interim ? list.with("run", page.path("run")) : list;
    ArrayNode items = page.withArrayProperty("items");
    for (long asked = step; asked < limit && items.size() == asked; asked += step) {
      Target next =
          narrow(sameRun)
              .with("offset", page.path("offset").asLong() + asked)
              .with("limit", Math.min(step, limit - asked));
      ObjectNode further = (ObjectNode) voters.get(next);
      items.addAll(further.withArrayProperty("items"));
      ((ObjectNode) page)
          .remove(List.of("next_from"))
          .setAll(further.remove(List.of("items", "offset", "limit", "previous_from")));
    }
    return page;
  }

  @Override
  Table table(JsonNode clusters) {
    if (members != null) {
      return memberTable(clusters);
    }
    Table table = new Table("CLUSTER", "NEW", "RECORDS", "PAIRS", "SCORES", "FIRST ID", "OFFICES");
    for (JsonNode cluster : clusters) {
      table.row(
          cluster.path("cluster"),
          cluster.path("fresh").asBoolean() ? "new" : "-",
          Units.count(cluster.path("records").asLong()),
          Units.count(cluster.path("pairs").asLong()),
          scores(cluster.path("lowest_percent").asInt(), cluster.path("highest_percent").asInt()),
          cluster.path("first").path("id").asText(),
          offices(cluster.path("offices")));
    }
    return table.withColumn(
        "RULE", clusters.valueStream().map(it -> it.path("rule").asText()).toList());
  }

  @Override
  String noun() {
    return "clusters";
  }

  private static Table memberTable(JsonNode clusters) {
    Table table = new Table("CLUSTER", "RECORDS", "VERDICT", "OFFICE", "ID");
    for (JsonNode cluster : clusters) {
      for (JsonNode member : cluster.path("members")) {
        table.row(
            cluster.path("cluster"),
            Units.count(cluster.path("records").asLong()),
            VerdictCell.of(cluster),
            member.path("office").asText(),
            member.path("id").asText());
      }
    }
    return table
        .withColumn(
            "RULE",
            clusters
                .valueStream()
                .flatMap(it -> it.path("members").valueStream())
                .map(it -> it.path("rule").asText())
                .toList())
        .withColumn(
            "VERDICTS ON PAIRS",
            clusters
                .valueStream()
                .flatMap(it -> it.path("members").valueStream().map(_ -> judgedPairs(it)))
                .toList());
  }

  /** They come before the cluster's verdict, which would mislead without them. */
  private static String judgedPairs(JsonNode cluster) {
    return cluster
        .path("judged_pairs")
        .propertyStream()
        .filter(it -> it.getValue().asLong() > 0)
        .map(it -> Units.count(it.getValue().asLong()) + " " + it.getKey())
        .collect(Collectors.joining(", "));
  }

  private static String scores(int lowest, int highest) {
    return (lowest == highest ? "" : lowest + "-") + highest + "%";
  }

  private static String offices(JsonNode offices) {
    String named =
        offices
            .propertyStream()
            .limit(NAMED_OFFICES)
            .map(Map.Entry::getKey)
            .collect(Collectors.joining(", "));
    int others = offices.size() - NAMED_OFFICES;
    return others > 0 ? named + " and " + others + " more" : named;
  }
}
