package nearjoin.lab.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import nearjoin.cli.records.FileOptionsMixin;
import nearjoin.cli.runs.RulesFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.BenchInput;
import nearjoin.lab.bench.BenchPlan;
import nearjoin.lab.bench.Check;
import nearjoin.lab.bench.FolderInput;
import nearjoin.lab.bench.GeneratedInput;
import nearjoin.lab.bench.WorkingDay;
import nearjoin.lab.workload.Workload;
import nearjoin.net.transport.Link;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code bench}. */
final class BenchOptions {
  @Parameters(paramLabel = "FOLDER", description = "Files as load reads them: one for each day.")
  List<Path> folders = List.of();

  @Mixin FileOptionsMixin files;

  @ArgGroup(exclusive = false, heading = "Instead of folders, the options of generate:%n")
  @Nullable WorkloadOptions generated;

  @Option(names = "--link", paramLabel = "LINK", description = "Every node's, such as 10mbit/40ms.")
  @Nullable String link;

  @Option(
      names = "--head-link",
      paramLabel = "RATE",
      description = "The hubs' or one owner's, such as 100mbit.")
  @Nullable String headLink;

  @Option(names = "--hubs", paramLabel = "N", description = "Add so many hubs, at one site.")
  int hubs;

  @Option(names = "--protocol", paramLabel = "NAME", description = "signatures or postings.")
  @Nullable String protocol;

  @Option(names = "--rules", paramLabel = "FILE", description = "Run under these rules.")
  @Nullable Path rules;

  @Option(
      names = "--harsh",
      description = "A tenth of the offices on bad links, 1%% packet loss, and one office away.")
  boolean harsh;

  @Mixin FaultOptions faults;

  @Option(
      names = "--probe",
      description =
          "Time single writes to the largest office during each run, and its restart at the end.")
  boolean probe;

  @Option(
      names = "--working-day",
      paramLabel = "HOW",
      description = "Send each later day's changes at a pace: single, batches (of 100) or sync.")
  WorkingDay.@Nullable Manner manner;

  @Option(
      names = "--write-rate",
      paramLabel = "RATE",
      description = "Its changes a second, in all. Default: 1.74 for each office.")
  @Nullable Double writeRate;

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

  @Option(names = "--baselines-only", description = "Only compress each day; start no cluster.")
  boolean baselinesOnly;

  @Option(
      names = "--baseline-sample",
      paramLabel = "RECORDS",
      description = "Compress about this many records of day 0, and scale up. Default: 200000.")
  long sampleRecords = 200_000;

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

  BenchPlan plan(List<String> thisProgram) throws IOException {
    List<String> up = new ArrayList<>(upOptions);
    if (link != null) {
      up.add("--link=" + Link.parse(link));
    }
    if (headLink != null) {
      up.add("--head-link=" + headLink);
    }
    if (hubs != 0) {
      up.add("--hubs=" + hubs);
    }
    if (protocol != null) {
      up.add("--protocol=" + protocol);
    }
    if (rules != null && peer != null) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "The peer knows no rules.");
    }
    return new BenchPlan(
        input(),
        workingDay(),
        launcher == null ? thisProgram : List.of(executable(launcher).toString()),
        parent.resolve("nearjoin-bench-" + UUID.randomUUID().toString().substring(0, 8)),
        up,
        rules == null ? RuleBook.NONE : RulesFile.read(rules),
        harsh,
        probe,
        faults.faults(),
        deadline,
        check,
        noBaselines
            ? null
            : new BenchPlan.Rival(sampleRecords, peer == null ? null : executable(peer)));
  }

  private BenchInput input() throws IOException {
    if (folders.isEmpty() == (generated == null)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Name a folder for each day, or else --records and --offices.");
    }
    return generated == null
        ? new FolderInput(folders, files.options())
        : new GeneratedInput(generated.workload());
  }

  private @Nullable WorkingDay workingDay() {
    if (manner == null && writeRate == null) {
      return null;
    } else if (manner == null || generated == null || generated.workload().lastDay() == 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A working day needs --working-day, --records and --days.");
    } else if (writeRate != null && !(writeRate > 0)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "--write-rate must be above 0.");
    }
    Workload workload = generated.workload();
    double usual = WorkingDay.PER_OFFICE_AND_SECOND * workload.spec().offices();
    return new WorkingDay(workload, manner, writeRate == null ? usual : writeRate);
  }

  private static Path executable(Path file) {
    if (!Files.isRegularFile(file) || !Files.isExecutable(file)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + " is not an executable file.");
    }
    return file.toAbsolutePath();
  }
}
