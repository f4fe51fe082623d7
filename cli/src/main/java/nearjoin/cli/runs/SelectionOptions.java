package nearjoin.cli.runs;

import nearjoin.client.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The filters of the commands that read results. */
final class SelectionOptions {
  @Option(names = "--rule", paramLabel = "NAME", description = "Only under this rule.")
  @Nullable String rule;

  @Option(names = "--office", paramLabel = "OFFICE", description = "Only with a record there.")
  @Nullable String office;

  @Option(names = "--kind", paramLabel = "KIND", description = "Only with a record of this kind.")
  @Nullable String kind;

  @Option(
      names = "--min-percent",
      paramLabel = "N",
      description = "Only with a score of N%% or more.")
  @Nullable Integer leastPercent;

  @Option(names = "--below-percent", paramLabel = "N", description = "Only with a score under N%%.")
  @Nullable Integer belowPercent;

  @Option(
      names = "--min-size",
      paramLabel = "N",
      description = "Only clusters of N records or more.")
  @Nullable Long leastSize;

  @Option(
      names = "--max-size",
      paramLabel = "N",
      description = "Only clusters of N records at most.")
  @Nullable Long mostSize;

  @Option(
      names = "--verdict",
      paramLabel = "VERDICT",
      description =
          "Only clusters with this one: none, pairs (only on some pairs), pending, conflict, duplicate, distinct or unsure.")
  @Nullable String verdict;

  @Option(
      names = "--assignee",
      paramLabel = "NAME",
      description = "Only clusters assigned to this auditor.")
  @Nullable String assignee;

  Target addTo(Target target) {
    return target
        .with("rule", rule)
        .with("office", office)
        .with("kind", kind)
        .with("min_percent", leastPercent)
        .with("below_percent", belowPercent)
        .with("min_size", leastSize)
        .with("max_size", mostSize)
        .with("verdict", verdict)
        .with("assignee", assignee);
  }
}
