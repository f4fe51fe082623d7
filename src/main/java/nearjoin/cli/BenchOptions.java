package nearjoin.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.BenchPlan;
import nearjoin.lab.bench.Check;
import nearjoin.net.transport.Link;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code bench}. */
final class BenchOptions {
  @Mixin WorkloadOptions workload;

  @Option(names = "--link", paramLabel = "LINK", description = "Every node's, such as 10mbit/40ms.")
  @Nullable String link;

  @Option(
      names = "--harsh",
      description = "A tenth of the offices on bad links, 1%% packet loss, and one office away.")
  boolean harsh;

  @Option(
      names = "--strike",
      paramLabel = "SHARE",
      description = "Kill or pause this share of the nodes in each run, such as 0.05.")
  @Nullable Double strikeShare;

  @Option(
      names = "--kill",
      paramLabel = "ROLE",
      description = "Kill only the leader, or only an owner, in each run. --strike kills both.")
  BenchPlan.@Nullable Role killedRole;

  @Option(
      names = "--strike-after",
      paramLabel = "TIME",
      description = "How far into the run to strike, at the earliest. Default: 2s.")
  Duration strikeAfter = Duration.ofSeconds(2);

  @Option(
      names = "--strike-for",
      paramLabel = "TIME",
      description = "How long struck nodes stay down. Default: 10s.")
  Duration downtime = Duration.ofSeconds(10);

  @Option(
      names = "--probe",
      description =
          "Time single writes to the largest office during each run, and its restart at the end.")
  boolean probe;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "For each run, and for the peer. Default: 1h.")
  Duration deadline = Duration.ofHours(1);

  @Option(
      names = "--check",
      paramLabel = "HOW",
      description =
          "pairs (the default) streams every pair. pairs-oracle-last also keeps the oracle"
              + " waiting until the cluster is down. own-checksum streams nothing.")
  Check check = Check.PAIRS;

  @Option(names = "--no-baselines", description = "Skip compress-and-ship.")
  boolean noBaselines;

  @Option(
      names = "--baseline-sample",
      paramLabel = "RECORDS",
      description = "Compress about this many records of day 0, and scale up. Default: all.")
  long sampleRecords = Long.MAX_VALUE;

  @Option(
      names = "--peer",
      paramLabel = "FILE",
      description = "A set_sim_join binary, to time its GroupJoin beside the oracle.")
  @Nullable Path peer;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The nearjoin launcher of another build, to measure that build's nodes.")
  @Nullable Path launcher;

  @Option(
      names = "--up",
      paramLabel = "OPTION",
      description = "An option for cluster up, such as --up=--base-port=24000. Repeatable.")
  List<String> upOptions = List.of();

  @Option(
      names = "--in",
      paramLabel = "FOLDER",
      description = "Where to make the working folder. Default: the temporary folder.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the working folder, with the nodes' logs.")
  boolean keep;

  BenchPlan plan(List<String> thisProgram) {
    List<String> up = new ArrayList<>(upOptions);
    if (link != null) {
      up.add("--link=" + Link.parse(link));
    }
    return new BenchPlan(
        workload.workload(),
        launcher == null ? thisProgram : List.of(executable(launcher).toString()),
        parent.resolve("nearjoin-bench-" + UUID.randomUUID().toString().substring(0, 8)),
        up,
        harsh,
        probe,
        faults(),
        deadline,
        check,
        noBaselines
            ? null
            : new BenchPlan.Rival(sampleRecords, peer == null ? null : executable(peer)));
  }

  private BenchPlan.@Nullable Faults faults() {
    if (strikeShare == null && killedRole == null) {
      return null;
    }
    return new BenchPlan.Faults(
        killedRole == null ? Set.of(BenchPlan.Role.values()) : Set.of(killedRole),
        strikeShare == null ? 0 : strikeShare,
        strikeAfter,
        downtime);
  }

  private static Path executable(Path file) {
    if (!Files.isRegularFile(file) || !Files.isExecutable(file)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + " is not an executable file.");
    }
    return file.toAbsolutePath();
  }
}
