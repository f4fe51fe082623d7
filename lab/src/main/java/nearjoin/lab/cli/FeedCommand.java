package nearjoin.lab.cli;

import java.time.Duration;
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
import nearjoin.lab.bench.PacedWrites;
import nearjoin.lab.bench.WriteTimes;
import nearjoin.lab.workload.Workload;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--single-writes",
      paramLabel = "RATE",
      description = "Send and time each change by itself, so many a second in the whole workload.")
  @Nullable Double rate;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      description = "Stop the single writes after that. A plain feed then completes the day.")
  @Nullable Duration longest;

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
    } else if (rate != null || longest != null) {
      WriteTimes times = writeSingly(workload, chosen);
      json.print(terminal, times, () -> terminal.line(times.sentence()));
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

  private WriteTimes writeSingly(Workload workload, List<String> chosen) throws Exception {
    if (rate == null || !(rate > 0)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Give --single-writes a rate above 0.");
    }
    try (ClusterClient client = cluster.client()) {
      return new PacedWrites(workload, day, client, 1)
          .send(chosen, rate, longest == null ? PacedWrites.NO_LIMIT : longest);
    }
  }
}
