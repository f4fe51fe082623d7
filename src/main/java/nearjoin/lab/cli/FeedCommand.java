package nearjoin.lab.cli;

import java.util.List;
import java.util.Map;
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

  @Override
  protected void run(Terminal terminal) throws Exception {
    try (ClusterClient client = cluster.client()) {
      run(terminal, client);
    }
  }

  private void run(Terminal terminal, ClusterClient client) throws Exception {
    Workload workload = options.workload();
    if (day < 0 || day > workload.lastDay()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The workload has days 0 to " + workload.lastDay() + "; found " + day + ".");
    }
    long written =
        new Feeder(workload, day, client, terminal::progress)
            .feed(offices.isEmpty() ? workload.offices() : offices);
    json.print(
        terminal,
        Map.of("day", day, "written", written),
        () -> terminal.line("Wrote " + Units.count(written, "record") + " of day " + day + "."));
  }
}
