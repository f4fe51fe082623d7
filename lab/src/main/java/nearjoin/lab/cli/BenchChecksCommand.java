package nearjoin.lab.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import nearjoin.cli.command.ExtensionCommand;
import nearjoin.cli.text.Terminal;
import nearjoin.client.ClusterClient;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.CheckBench;
import nearjoin.lab.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** See {@link CheckBench}. */
@Command(
    name = "bench-checks",
    description =
        "Measure checks on a local cluster with hubs, after a run of each day. Loads later days.")
final class BenchChecksCommand extends ExtensionCommand {
  @Mixin WorkloadOptions options;

  @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "Its folder.")
  Path folder;

  @Option(names = "--rate", paramLabel = "N", description = "Checks a second. Default: 100.")
  int rate = 100;

  @Option(names = "--peak", paramLabel = "N", description = "A second, briefer rate. Default: 500.")
  int peak = 500;

  @Option(names = "--for", paramLabel = "TIME", description = "Default: 30s.")
  Duration time = Duration.ofSeconds(30);

  @Override
  protected void run(Terminal terminal) throws Exception {
    if (rate < 1 || peak < 1) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Give rates above 0.");
    }
    try (ClusterClient client = ClusterClient.of(folder)) {
      Consumer<String> print =
          line -> {
            terminal.line(line);
            terminal.flush();
          };
      new CheckBench(options.workload(), LocalCluster.open(folder), client, print)
          .run(rate, peak, time);
    }
  }
}
