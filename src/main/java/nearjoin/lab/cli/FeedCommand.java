package nearjoin.lab.cli;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import nearjoin.cli.command.ClusterOptions;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.command.JsonOption;
import nearjoin.cli.text.Terminal;
import nearjoin.cli.text.Units;
import nearjoin.client.ClusterClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.Feeder;
import nearjoin.lab.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes one day of a synthetic workload to the nodes, with no files in between. */
@Command(name = "feed", description = "Generate one day's records straight into their offices.")
final class FeedCommand extends ExtensionCommand {
  @Mixin ClusterOptions cluster;
  @Mixin JsonOption json;

  @Mixin WorkloadOptions options;

  @Option(names = "--day", paramLabel = "N", description = "Default: 0.")
  int day;

  @Option(
      names = "--office",
      paramLabel = "OFFICE",
      split = ",",
      description = "Only these offices' records. Default: all.")
  List<String> offices = List.of();

  @Option(
      names = "--list",
      description = "Write nothing, and list each office's number of records.")
  boolean list;

  @Override
  protected void run(Terminal terminal) throws Exception {
    Workload workload = options.workload();
    if (day < 0 || day > workload.lastDay()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The workload has days 0 to " + workload.lastDay() + "; found " + day + ".");
    }
    List<String> chosen = offices.isEmpty() ? workload.offices() : offices;
    if (list) {
      Map<String, Long> counts = new ConcurrentSkipListMap<>();
      chosen.parallelStream()
          .forEach(
              it -> counts.put(it, workload.writtenIndexes(workload.numberOf(it), day).count()));
      json.print(
          terminal,
          counts,
          () -> counts.forEach((office, count) -> terminal.line(office + " " + count)));
      return;
    }
    long written;
    try (ClusterClient client = cluster.client()) {
      written = new Feeder(workload, day, client, terminal::progress).feed(chosen);
    }
    json.print(
        terminal,
        Map.of("day", day, "written", written),
        () -> terminal.line("Wrote " + Units.count(written, "record") + " of day " + day + "."));
  }
}
