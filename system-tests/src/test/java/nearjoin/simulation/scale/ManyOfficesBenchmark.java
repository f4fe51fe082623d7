package nearjoin.simulation.scale;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.common.concurrent.Parallel;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;
import nearjoin.simulation.scale.NodeHost.Meter;
import nearjoin.simulation.scale.NodeHost.Step;

/**
 * Takes thousands of small offices and seven hubs through scheduled nights, over TLS and with the
 * deployed timeouts. The clocks skip each day. After a first run and two calm nights, two voters
 * are away for a minute of one night. From then on offices are away by the {@link Rota}. Each
 * complete run is held to the oracle.
 *
 * <p>Arguments: a new folder, the number of offices, that of nights, and a seed.
 */
final class ManyOfficesBenchmark {
  private static final int VOTERS = 5;

  /** The other two hold the cell and its copy, so the leader only leads. */
  private static final int HUBS = 7;

  private static final int NIGHT_WITHOUT_VOTERS = 3;
  private static final Duration VOTERS_AWAY = Duration.ofMinutes(1);

  /** They stay under 20,000 open files. */
  private static final int OFFICES_A_JVM = 1_000;

  /** On every fifth night, the leader is watched for so long after its work has come to rest. */
  private static final Duration WATCH = Duration.ofSeconds(10);

  private final List<HostProcess> hubs;
  private final List<HostProcess> offices;
  private final Ledger ledger;
  private final Rota rota;
  private final ExecutorService oracle =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  private final List<Future<?>> checks = new ArrayList<>();
  private final HostProcess leader;
  private Set<String> away = Set.of();
  private long latestComplete;

  private ManyOfficesBenchmark(Setup setup) throws IOException, InterruptedException {
    LocalPlan plan = LocalPlan.of(setup.offices()).hubs(HUBS).voters(VOTERS);
    hubs =
        LocalCluster.create(setup.folder(), plan).hubs().stream()
            .map(hub -> new HostProcess(setup, List.of(hub), "-Xmx768m"))
            .toList();
    each(hubs, it -> it.tell(Step.START, it.nodes()));
    hubs.getFirst().ask(Step.FOUND, Object.class);
    // Each office has its own roster, and its own thread for each core.
    String[] options = {
      "-Xmx%dm".formatted(800 + setup.offices() / 3),
      "-XX:+UseG1GC",
      "-XX:+UseCompactObjectHeaders",
      "-XX:+UseStringDeduplication",
      "-XX:ActiveProcessorCount=1",
      "-XX:ParallelGCThreads=4",
      "-Djdk.virtualThreadScheduler.parallelism=4"
    };
    offices =
        plan.offices().stream()
            .gather(Gatherers.windowFixed(OFFICES_A_JVM))
            .map(some -> new HostProcess(setup, some, options))
            .toList();
    each(offices, it -> it.tell(Step.START, it.nodes()));
    hubs.getFirst().ask(Step.SCHEDULE, Object.class);
    leader =
        hubs.stream()
            .limit(VOTERS)
            .filter(it -> it.ask(Step.RUNS, VoterProbe.Runs.class).leads())
            .findFirst()
            .orElseThrow();
    System.out.printf("%s leads, as process %d%n", leader.nodes(), leader.pid());
    ledger = new Ledger(setup.workload());
    rota = new Rota(plan.offices(), setup.seed());
  }

  public static void main(String[] args) throws Exception {
    Setup setup = Setup.parse(args);
    ManyOfficesBenchmark benchmark = new ManyOfficesBenchmark(setup);
    for (int night = 0; night <= setup.days(); night++) {
      benchmark.day(night);
      benchmark.night(night);
    }
    for (Future<?> check : benchmark.checks) {
      check.get();
    }
    System.out.printf("All %d complete runs equal the oracle.%n", benchmark.checks.size());
  }

  /** Offices leave after the day's writes, so the night's run needs records that it cannot get. */
  private void day(int day) throws InterruptedException {
    Set<String> before = away;
    away = day > NIGHT_WITHOUT_VOTERS ? rota.awayNextNight() : Set.of();
    each(offices, it -> it.tell(Step.START, without(before, away)));
    each(offices, it -> it.ask(Step.WRITE, NodeHost.Written[].class, String.valueOf(day))).stream()
        .flatMap(Stream::of)
        .forEach(ledger::note);
    each(offices, it -> it.tell(Step.STOP, without(away, before)));
  }

  private void night(int night) throws InterruptedException {
    long run = night + 1L;
    ledger.noteRequest(run);
    List<String> voters =
        hubs.subList(0, VOTERS).reversed().stream()
            .filter(it -> night == NIGHT_WITHOUT_VOTERS && !it.equals(leader))
            .limit(2)
            .flatMap(it -> it.nodes().stream())
            .toList();
    each(hubs, it -> it.tell(Step.STOP, voters));
    List<Meter> before = meters();
    long start = System.nanoTime();
    each(hubs, it -> it.ask(Step.NEXT_DAY, Object.class));
    if (!voters.isEmpty()) {
      Thread.sleep(VOTERS_AWAY);
      each(hubs, it -> it.tell(Step.START, voters));
    }
    int open = awaitRest(run);
    System.out.printf(
        "night %d: %d away, %d open, age %d, %.0f s, %s%n",
        night,
        away.size(),
        open,
        run - latestComplete,
        (System.nanoTime() - start) / 1e9,
        costSince(before));
    if (night % 5 == 2) {
      List<Meter> resting = meters();
      Thread.sleep(WATCH);
      System.out.printf("  %d s at rest: %s%n", WATCH.toSeconds(), costSince(resting));
      System.out.println("  " + leader.ask(Step.STATE, VoterProbe.State.class));
    }
  }

  /** Returns how many runs stay open. */
  private int awaitRest(long run) throws InterruptedException {
    while (true) {
      VoterProbe.Runs runs = leader.ask(Step.RUNS, VoterProbe.Runs.class);
      for (VoterProbe.Completed completed : runs.completed()) {
        latestComplete = completed.run();
        checks.add(oracle.submit(ledger.checkOf(completed)));
      }
      if (!runs.leads()) {
        throw new AssertionError("The leader has lost the lead.");
      } else if ((away.isEmpty() ? runs.open() == 0 : runs.atRest())
          && (runs.newest() >= run || runs.open() == RunStateMachine.MAX_UNFINISHED)) {
        return runs.open();
      }
      Thread.sleep(250);
    }
  }

  /** The leader's comes first. */
  private List<Meter> meters() throws InterruptedException {
    return each(
        Stream.of(List.of(leader), hubs, offices).flatMap(List::stream).distinct().toList(),
        it -> it.ask(Step.METER, Meter.class));
  }

  private String costSince(List<Meter> before) throws InterruptedException {
    List<Meter> now = meters();
    double[] cpu =
        IntStream.range(0, HUBS)
            .mapToDouble(at -> now.get(at).cpuSeconds() - before.get(at).cpuSeconds())
            .toArray();
    return "CPU of the leader %.2f s, of the other hubs %.2f s; KB between sites %s, within %s"
        .formatted(
            cpu[0],
            Arrays.stream(cpu).skip(1).sum(),
            kilobytes(before, now, Meter::betweenSites),
            kilobytes(before, now, Meter::withinSite));
  }

  private static String kilobytes(
      List<Meter> before, List<Meter> now, Function<Meter, Map<String, Long>> part) {
    Map<String, Long> phases = new TreeMap<>();
    now.forEach(it -> part.apply(it).forEach((phase, n) -> phases.merge(phase, n, Long::sum)));
    before.forEach(it -> part.apply(it).forEach((phase, n) -> phases.merge(phase, -n, Long::sum)));
    long all = phases.values().stream().mapToLong(Long::longValue).sum();
    phases.values().removeIf(bytes -> bytes <= all / 50);
    phases.replaceAll((_, bytes) -> bytes / 1000);
    return all / 1000 + " " + phases;
  }

  private static List<String> without(Set<String> some, Set<String> others) {
    return some.stream().filter(it -> !others.contains(it)).toList();
  }

  private static <T> List<T> each(List<HostProcess> hosts, Function<HostProcess, T> step)
      throws InterruptedException {
    return Parallel.map(
        hosts.size(), at -> Parallel.onPlatformThread(() -> step.apply(hosts.get(at))));
  }
}
