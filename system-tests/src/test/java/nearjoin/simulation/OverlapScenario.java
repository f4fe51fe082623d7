package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import nearjoin.cluster.log.RunReport;
import nearjoin.faults.NodeDisks;
import nearjoin.history.Checker;
import nearjoin.history.Clerks;
import nearjoin.history.Clients;
import nearjoin.history.Edit;
import nearjoin.history.History;
import nearjoin.history.OverlapClients;
import nearjoin.history.Reviewers;
import nearjoin.history.RunFacts;
import nearjoin.history.Script;
import nearjoin.net.transport.MemoryNetwork.Faults;

/**
 * Nights under the signature protocol, none of which waits for the one before. Offices stay away
 * for several, and their absences overlap. At most one voter is harmed at a time, so that every
 * night can have an interim result.
 */
final class OverlapScenario implements AutoCloseable {
  private static final int MOST_CELLS = 3;
  private static final int VOTERS = 3;
  private static final int NIGHTS = 6;
  private static final int LONGEST_ABSENCE = 3;
  private static final int MOST_AWAY = 3;
  private static final int LATEST_STEP = 14;
  private static final Duration LONG_DEADLINE = Duration.ofDays(20);
  private static final Duration SHORT_DEADLINE = Duration.ofSeconds(1);
  private static final List<String> THRESHOLDS = List.of("0.5", "0.7", "0.8", "0.8", "0.9");

  private final Random random;
  private final List<String> offices;
  private final Script script;
  private final History history;
  private final SimulatedCluster cluster;
  private final Clients clients;
  private final Absences absences;
  private final Consumer<String> diary;
  private final Set<Long> mayTimeOut = new HashSet<>();
  private Optional<Reviewers> admin = Optional.empty();
  private Optional<HubLosses> hubs = Optional.empty();
  private Optional<Clerks> clerks = Optional.empty();
  private OptionalLong clerksSeed = OptionalLong.empty();
  private boolean witnessed;
  private boolean drifting;

  OverlapScenario(long seed, Path folder, Consumer<String> diary) {
    this.diary = diary;
    random = new Random(new SplittableRandom(seed).nextLong());
    offices = IntStream.range(0, random.nextInt(6, 8)).mapToObj(i -> "office-" + i).toList();
    script = new Script(seed);
    history = new History(offices);
    cluster = new SimulatedCluster(folder.resolve("nodes"), offices, VOTERS, seed);
    clients = new Clients(cluster.service(), history, Simulation.PACE);
    absences = new Absences(cluster, folder.resolve("old"), diary);
    cluster.network().setFaults(random.nextInt(3) == 0 ? Simulation.BAD_LINKS : Faults.NONE);
    cluster.useSignatures(random.nextInt(1, MOST_CELLS + 1));
    cluster.watch(absences);
  }

  /** Adds an admin who erases a record after some nights, whoever is away. */
  void addErasures(long seed) {
    NodeDisks disks = new NodeDisks(cluster, absences::wasRolledBack, history);
    admin = Optional.of(new Reviewers(clients, history, cluster.review(), disks, seed));
  }

  void addClerks(long seed) {
    clerksSeed = OptionalLong.of(seed);
  }

  void addHubs(long seed) {
    hubs = Optional.of(new HubLosses(cluster, seed, diary));
  }

  /** Without this, offices take writes while they are cut off, and no cutoff needs another node. */
  void useWitnesses() {
    witnessed = true;
  }

  /** Days bring new clauses, and are busy enough for the leader to amend the plan. */
  void addDrift() {
    drifting = true;
    script.drift();
  }

  long amendedRuns() {
    return cluster.direct().reports().stream()
        .filter(it -> it.published() != null && it.published().notes().containsKey("words_moved"))
        .map(RunReport::run)
        .distinct()
        .count();
  }

  /** Throws if a promise was broken or the cluster got stuck. */
  History play(Optional<Random> rules) throws InterruptedException {
    if (!witnessed) {
      cluster.useWitnesses(0);
    }
    cluster.startAll();
    String threshold = pick(THRESHOLDS);
    clients.insist("set the schedule", () -> cluster.direct().runNightly(threshold));
    history.thresholdSet(threshold);
    if (rules.isPresent()) {
      diary.accept("the rules are " + clients.changeRules(rules.get()));
    }
    offices.forEach(absences::copy);
    clerksSeed.ifPresent(
        seed ->
            clerks = Optional.of(new Clerks(new DirectChecks(cluster), history, clients, seed)));
    OverlapClients operator = cluster.direct().overlapClients(history, clients);
    for (int night = 1; night <= NIGHTS; night++) {
      night(night, operator);
    }
    bringBack(Integer.MAX_VALUE);
    hubs.ifPresent(HubLosses::bringBack);
    if (admin.isPresent()) {
      admin.get().morning();
    }
    operator.askByHand(LONG_DEADLINE);
    List<RunFacts> runs = operator.finish();
    clients.readFromEveryVoter();
    clients.audit();
    if (clerks.isPresent()) {
      clerks.get().finish();
    }
    runs.forEach(run -> diary.accept(run.outline()));
    assertThat(Checker.check(history)).as("broken promises").isEmpty();
    runs.getLast().requireComplete();
    runs.stream()
        .filter(run -> !run.failure().contains("was complete first"))
        .filter(run -> !(admin.isPresent() && run.failure().contains("erased")))
        .filter(run -> !(mayTimeOut.contains(run.run()) && run.failure().contains("deadline")))
        .forEach(RunFacts::requireComplete);
    return history;
  }

  @Override
  public void close() {
    try (cluster) {
      clerks.ifPresent(Clerks::close);
      clients.close();
    }
  }

  private void night(int night, OverlapClients operator) throws InterruptedException {
    diary.accept("night " + night);
    write(absences::takesWrites, (night == 1 ? 200 : 60) * (drifting ? 3 : 1), random.nextInt(40))
        .join();
    for (int leaving = random.nextInt(3); leaving > 0; leaving--) {
      planAbsence(night);
    }
    Set<String> away = absences.away();
    CompletableFuture<Void> racing = write(office -> !away.contains(office), 15, 0);
    ask(night, operator);
    hubs.ifPresent(HubLosses::strikeNext);
    // The others return into the run, so that some offices are never up together.
    bringBack(night);
    racing.join();
    if (random.nextInt(3) == 0) {
      Thread.sleep(random.nextInt(150));
      restartOne();
    }
    Thread.sleep(random.nextInt(300));
    absences.leaveNow();
    if (random.nextInt(3) > 0 && offices.stream().allMatch(it -> witnessesAway(it) == 0)) {
      operator.awaitResultWithout(absences.away());
    }
    offices.stream()
        .filter(office -> !absences.away().contains(office) && random.nextInt(3) == 0)
        .forEach(absences::copy);
    admin.filter(_ -> night % 2 == 0).ifPresent(this::erase);
  }

  /** The record's office deletes its working files. */
  private void erase(Reviewers reviewers) {
    List<String> present = offices.stream().filter(it -> !absences.away().contains(it)).toList();
    for (String office : reviewers.tryToErase(present)) {
      diary.accept("a record of " + office + " was to be erased");
    }
  }

  private void ask(long run, OverlapClients operator) throws InterruptedException {
    int way = random.nextInt(7);
    diary.accept("run " + run + " is asked for " + (way < 3 ? "by the schedule" : "by hand"));
    if (way < 3) {
      operator.askBySchedule(() -> cluster.advanceClocks(Duration.ofDays(1)));
    } else if (way < 6) {
      operator.askByHand(LONG_DEADLINE);
    } else {
      mayTimeOut.add(run);
      operator.askByHand(SHORT_DEADLINE);
    }
  }

  private CompletableFuture<Void> write(Predicate<String> to, int edits, int clusterMembers) {
    List<String> homes = offices.stream().filter(to).filter(this::reachesItsWitnesses).toList();
    Map<String, List<Edit>> day = script.day(homes, edits, clusterMembers);
    return clients.write(admin.map(it -> it.withErasable(day)).orElse(day), Duration.ZERO);
  }

  private boolean reachesItsWitnesses(String office) {
    return !witnessed || (!absences.away().contains(office) && witnessesAway(office) < 2);
  }

  /** An office's are the voters. A voter's are the others, and the first office that is none. */
  private long witnessesAway(String office) {
    int named = offices.indexOf(office) < VOTERS ? VOTERS + 1 : VOTERS;
    return offices.subList(0, witnessed ? named : 0).stream()
        .filter(absences.away()::contains)
        .count();
  }

  private void planAbsence(int night) {
    String office = pick(harmable());
    Absences.Kind kind = pick(List.of(Absences.Kind.values()));
    int steps = random.nextInt(4) == 0 ? 0 : random.nextInt(1, LATEST_STEP);
    int returnNight = night + random.nextInt(1, LONGEST_ABSENCE + 1);
    if (absences.away().size() < MOST_AWAY) {
      absences.plan(office, kind, steps, returnNight);
    }
  }

  private void restartOne() throws InterruptedException {
    List<String> harmable = harmable();
    String office =
        cluster
            .leader()
            .filter(it -> random.nextBoolean() && harmable.contains(it))
            .orElse(pick(harmable));
    diary.accept(office + " restarts");
    cluster.crash(office);
    cluster.awaitExit(office);
    cluster.start(office);
    awaitIfVoter(office);
  }

  private void bringBack(int night) throws InterruptedException {
    for (String office : absences.bringBack(night)) {
      awaitIfVoter(office);
    }
  }

  /** A voter that starts has no vote until it has caught up. */
  private void awaitIfVoter(String office) throws InterruptedException {
    if (offices.indexOf(office) < VOTERS) {
      clients.insist("read from " + office, () -> cluster.service().readLatest(office));
    }
  }

  private List<String> harmable() {
    Set<String> away = absences.away();
    boolean voterAway = offices.subList(0, VOTERS).stream().anyMatch(away::contains);
    List<String> left = new ArrayList<>(offices.subList(voterAway ? VOTERS : 0, offices.size()));
    left.removeAll(away);
    return left;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
