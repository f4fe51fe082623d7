package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.bench.BenchReport.Measured;
import nearjoin.lab.bench.BenchReport.Night;
import nearjoin.lab.bench.BenchReport.Restart;
import nearjoin.lab.oracle.Cores;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.workload.Workload;
import org.jspecify.annotations.Nullable;

/** One benchmark: a cluster's first run and its nights, their checks, and then the baselines. */
public final class Bench {
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

  private final BenchPlan plan;
  private final Workload workload;
  private final @Nullable Namespace namespace;
  private final Consumer<String> progress;
  private final Checks checks;

  /** Without a namespace there is no outside count. */
  public Bench(BenchPlan plan, @Nullable Namespace namespace, Consumer<String> progress) {
    if (plan.harsh() && namespace == null) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, "A harsh network loses packets, which needs a network namespace.");
    }
    this.plan = plan;
    this.workload = plan.workload();
    this.namespace = namespace;
    this.progress = progress;
    this.checks = new Checks(plan, progress);
  }

  public BenchReport run() throws IOException, InterruptedException {
    List<Measured> runs = new ArrayList<>();
    Restart restart;
    try (var cluster = TestCluster.start(plan, upOptions(), progress)) {
      RunMeter meter = meterOn(cluster);
      for (int day = 0; day <= workload.lastDay(); day++) {
        runs.add(runDay(day, cluster, meter));
      }
      restart = plan.probe() ? timeRestart(cluster) : null;
    }
    return report(runs, restart, checks.finish());
  }

  private List<String> upOptions() {
    List<String> options = new ArrayList<>(plan.upOptions());
    options.add("--offices=" + workload.spec().offices());
    if (plan.harsh()) {
      options.addAll(HarshNetwork.upOptions(workload.offices()));
    }
    return options;
  }

  private RunMeter meterOn(TestCluster cluster) throws IOException, InterruptedException {
    PacketFilter packets = namespace == null ? null : namespace.filterOn(cluster.ports());
    List<Disturbance> disturbances = new ArrayList<>();
    if (plan.harsh() && packets != null) {
      disturbances.add(new HarshNetwork(cluster, packets, workload.offices().getLast()));
    }
    if (plan.faults() != null) {
      disturbances.add(new Strike(cluster, plan.faults(), workload.spec().seed()));
    }
    if (plan.probe()) {
      disturbances.add(new SingleWrites(cluster, workload, largestOffice()));
    }
    return new RunMeter(cluster, packets, disturbances, plan.deadline(), progress);
  }

  private Restart timeRestart(TestCluster cluster) throws IOException, InterruptedException {
    String office = workload.offices().get(largestOffice());
    ProcessHandle node = Objects.requireNonNull(cluster.processes().get(office));
    node.destroyForcibly();
    while (cluster.processes().containsKey(office)) {
      Thread.sleep(LOOK_AGAIN);
    }
    var clock = new Stopwatch();
    cluster.restartDeadNodes();
    return new Restart(office, clock.seconds());
  }

  private int largestOffice() {
    return Collections.max(
        IntStream.range(0, workload.offices().size()).boxed().toList(),
        Comparator.comparingLong(office -> workload.liveIndexes(office, 0).count()));
  }

  private Measured runDay(int day, TestCluster cluster, RunMeter meter)
      throws IOException, InterruptedException {
    progress.accept("Day " + day + ": loading.");
    var loading = new Stopwatch();
    new Feeder(workload, day, cluster.client(), progress).feed();
    progress.accept("Day " + day + ": running.");
    String kind = day == 0 ? "first" : workload.spec().days().get(day - 1).toString();
    Measured run = meter.measure(kind, loading.seconds());
    long bytes = run.outside() == null ? run.own().bytes() : run.outside().bytes();
    progress.accept(
        "Day %d: published after %d s and %d bytes. Reading the result."
            .formatted(day, Math.round(run.seconds()), bytes));
    checks.add(cluster.client(), run.run());
    return run;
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
              runs.get(day),
              exactnessByDay.get(day),
              baselines == null || day == 0 ? null : baselines.changes(day)));
    }
    return new BenchReport(
        workload.spec(),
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
