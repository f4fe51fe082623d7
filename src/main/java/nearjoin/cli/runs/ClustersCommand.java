package nearjoin.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.cli.text.Table;
import nearjoin.cli.text.Units;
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

  @Option(names = "--limit", paramLabel = "N", description = "How many, up to 10000. Default: 50.")
  @Nullable Long limit;

  @Option(
      names = "--members",
      paramLabel = "N",
      description = "List up to N records of each, and at most 100.")
  @Nullable Integer members;

  @Mixin SelectionOptions selection;

  @Override
  Target narrow(Target list) {
    return selection.addTo(list).with("limit", limit).with("members", members);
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
            cluster
                .path("verdict")
                .path("finding")
                .asText(cluster.path("pending").asBoolean() ? "pending" : "-"),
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
