package nearjoin.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.lab.bench.BenchReport.Measured;
import nearjoin.lab.bench.BenchReport.Night;
import nearjoin.lab.bench.BenchReport.Restart;
import nearjoin.lab.local.LocalPlan;
import nearjoin.lab.oracle.Cores;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.RuleBook;
import org.jspecify.annotations.Nullable;

/** One benchmark: a cluster's first run and its nights, their checks, and then the baselines. */
public final class Bench {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

  private final BenchPlan plan;
  private final BenchInput input;
  private final @Nullable Namespace namespace;
  private final Consumer<String> progress;
  private final Checks checks;
  private final Map<Integer, @Nullable WriteTimes> writesByDay = new HashMap<>();

  /** Without a namespace there is no outside count. */
  public Bench(BenchPlan plan, @Nullable Namespace namespace, Consumer<String> progress) {
    if ((plan.harsh() || plan.faults().dropsPackets()) && namespace == null) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, "These faults drop packets, which needs a network namespace.");
    }
    this.plan = plan;
    this.input = plan.input();
    this.namespace = namespace;
    this.progress = progress;
    this.checks = new Checks(plan, progress);
  }

  public BenchReport run() throws IOException, InterruptedException {
    List<Measured> runs = new ArrayList<>();
    Restart restart;
    try (var cluster = TestCluster.start(plan, upOptions(), progress)) {
      if (!plan.rules().equals(RuleBook.NONE)) {
        var _ = cluster.client().runs().replaceRules(plan.rules());
      }
      PacketFilter packets = namespace == null ? null : namespace.filterOn(cluster.ports());
      var meter = new RunMeter(cluster, packets, plan.deadline(), progress);
      var disturbances = new Disturbances(plan, cluster, packets);
      for (int day = 0; day <= input.lastDay(); day++) {
        runs.add(runDay(day, cluster, meter, disturbances.on(day)));
      }
      restart = plan.probe() ? timeRestart(cluster) : null;
    }
    return report(runs, restart, checks.finish());
  }

  private List<String> upOptions() {
    List<String> options = new ArrayList<>(plan.upOptions());
    options.add(input.officesOption());
    if (namespace != null) {
      // Packets are dropped by address, so each node gets its own.
      options.add(
          IntStream.range(0, input.offices().size() + LocalPlan.MAX_HUBS)
              .mapToObj(at -> "127.1." + at / 250 + "." + (1 + at % 250))
              .collect(Collectors.joining(",", "--hosts=", "")));
    }
    if (plan.harsh()) {
      options.addAll(HarshNetwork.upOptions(input.offices()));
    }
    return options;
  }

  private Restart timeRestart(TestCluster cluster) throws IOException, InterruptedException {
    String office = plan.largestOffice();
    ProcessHandle node = Objects.requireNonNull(cluster.processes().get(office));
    node.destroyForcibly();
    while (cluster.processes().containsKey(office)) {
      Thread.sleep(LOOK_AGAIN);
    }
    var clock = new Stopwatch();
    cluster.restartDeadNodes();
    return new Restart(office, clock.seconds());
  }

  private Measured runDay(
      int day, TestCluster cluster, RunMeter meter, List<Disturbance> disturbances)
      throws IOException, InterruptedException {
    progress.accept("Day " + day + ": loading.");
    var loading = new Stopwatch();
    if (day == 0 || plan.workingDay() == null) {
      input.load(day, cluster.client(), progress);
    } else {
      writesByDay.put(day, plan.workingDay().work(day, cluster.client(), plan.folder()));
    }
    progress.accept("Day " + day + ": running.");
    Measured run = meter.measure(kindOf(day), loading.seconds(), disturbances);
    long bytes = run.outside() == null ? run.own().bytes() : run.outside().bytesWithTheDay();
    progress.accept(
        "Day %d: published after %d s and %d bytes. Reading the result."
            .formatted(day, Math.round(run.seconds()), bytes));
    // A long benchmark that is stopped, or fails later, then still leaves its figures.
    Files.write(plan.folder().resolve("day-" + day + ".json"), Json.bytes(run));
    checks.add(cluster.client(), run.run());
    return run;
  }

  private String kindOf(int day) {
    WorkloadSpec spec = input.spec();
    return day == 0 ? "first" : spec == null ? "files" : spec.days().get(day - 1).toString();
  }

  private BenchReport report(
      List<Measured> runs, @Nullable Restart restart, List<Exactness> exactnessByDay)
      throws IOException, InterruptedException {
    Baselines baselines = plan.rival() == null ? null : new Baselines(plan, plan.rival(), progress);
    List<Night> nights = new ArrayList<>();
    for (int day = 0; day < runs.size(); day++) {
      nights.add(
          new Night(
              day,
              writesByDay.get(day),
              runs.get(day),
              exactnessByDay.get(day),
              baselines == null || day == 0 ? null : baselines.changes(day)));
    }
    return new BenchReport(
        input.description(),
        input.spec(),
        plan.upOptions(),
        plan.harsh(),
        Cores.count(),
        plan.check(),
        exactnessByDay.stream().allMatch(Exactness::exact),
        nights,
        restart,
        baselines == null
            ? null
            : baselines.firstRun(checks.settings(), checks.firstOracleSeconds()));
  }
}
