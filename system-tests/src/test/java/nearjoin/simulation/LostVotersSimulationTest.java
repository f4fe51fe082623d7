package nearjoin.simulation;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Members join and retire, witnesses and voters change, and keys are revoked. Then the voters lose
 * all that, while an office goes back too and another is away. Takes {@code -Dlost.voters.seeds},
 * {@code -Dmixed.seeds} and {@code -Dfirst.seed}.
 */
@SideBySide
class LostVotersSimulationTest {
  private static final int CHANGES = 4;

  private enum Disaster {
    ROLLBACK,
    RESTORE,
    NEW_FOUNDING
  }

  @TempDir Path folder;
  private final List<String> offices = new ArrayList<>(List.of("a", "b", "c", "d", "e", "f"));
  private final Set<String> revoked = new TreeSet<>();
  private final Map<String, Long> acknowledged = new TreeMap<>();
  private Random random;
  private TestCluster cluster;
  private Operator operator;
  private List<String> voters;
  private String victim;
  private int deeds;
  private int listsAskedFor;

  static LongStream seeds() {
    return firstSeeds(Integer.getInteger("lost.voters.seeds", 6));
  }

  static LongStream mixedSeeds() {
    return firstSeeds(Integer.getInteger("mixed.seeds", 2));
  }

  private static LongStream firstSeeds(int count) {
    long first = Long.getLong("first.seed", 1);
    return LongStream.range(first, first + count);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatTheMembersRememberIsNotLost(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    Disaster disaster = Disaster.values()[(int) (seed % Disaster.values().length)];
    cluster = new TestCluster(folder, offices.size(), seed % 2 == 0 ? 1 : 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    voters = operator.voters("a");
    if (random.nextBoolean()) {
      changeVoters();
    }
    // An only voter is the one witness of all others, which so must not go back with it.
    victim = voters.size() == 1 && disaster == Disaster.ROLLBACK ? via() : "e";
    writeEverywhere();
    operator.backUp(via());
    Map<String, Path> disks = snapshot();
    for (int change = 0; change < CHANGES; change++) {
      change(change);
      writeEverywhere();
    }
    // The last change reaches everybody, and with it all earlier ones.
    revoke("ff");
    operator.awaitSettled(via(), offices);

    assertThat(cluster.asksForOffices(via())).as("before anything is lost").isFalse();
    String away = putBack(disaster, voters, disks);
    recoverVoters(disaster, away);

    Set<String> wentBack = new TreeSet<>(voters);
    wentBack.add(victim);
    for (String office : wentBack) {
      operator.awaitProblem(office, "before write " + acknowledged.get(office));
      AcceptedLoss loss =
          persistently(() -> cluster.control(via()).acceptLoss(office, "A snapshot"));
      assertThat(loss.survivingSequence()).isLessThanOrEqualTo(1);
      assertThat(loss.loggedSequence()).isEqualTo(acknowledged.get(office));
    }
    RunReport run = firstCompleteRun();
    // A restore and a new founding have ended with the list, and one covers all that was lost.
    assertThat(listsAskedFor).isEqualTo(disaster == Disaster.ROLLBACK ? 1 : 0);
    assertThat(run.cutoffs()).containsOnlyKeys(offices);
    assertThat(run.facts().losses())
        .extracting(AcceptedLoss::office)
        .containsExactlyInAnyOrderElementsOf(wentBack);
    assertThat(persistently(cluster.control(via())::revocations).entries()).isEqualTo(revoked);
  }

  /**
   * One history has a rollback and a restore or founding, and each comes after a change of voters,
   * and loses a join, a change of witnesses and a run. No run completes before the log has what the
   * members remember, and no office acknowledges a write on top of its old disks.
   */
  @ParameterizedTest
  @MethodSource("mixedSeeds")
  void norWhenOneDisasterFollowsAnother(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    cluster = new TestCluster(folder, offices.size(), seed % 2 == 0 ? 1 : 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    List<Disaster> disasters =
        Arrays.asList(Disaster.ROLLBACK, seed % 6 < 4 ? Disaster.RESTORE : Disaster.NEW_FOUNDING);
    Collections.shuffle(disasters, random);
    voters = operator.voters("a");
    List<AcceptedLoss> losses = new ArrayList<>();
    for (Disaster disaster : disasters) {
      writeEverywhere();
      Map<String, Long> onOldDisks = Map.copyOf(acknowledged);
      operator.backUp(via());
      // A former only voter is barred, and a restore takes only the present voters.
      boolean disksLoseAVoter = voters.size() > 1 && disaster != Disaster.RESTORE;
      if (!disksLoseAVoter) {
        replaceAVoter();
        operator.awaitSettled(via(), offices);
      }
      List<String> votersBefore = voters;
      victim = voters.size() == 1 && disaster == Disaster.ROLLBACK ? via() : "e";
      Map<String, Path> disks = snapshot();
      long lostRun = changeEverything(disksLoseAVoter);
      Set<String> everVoters = new TreeSet<>(voters);
      everVoters.addAll(votersBefore);
      Set<String> wentBack = new TreeSet<>(everVoters);
      wentBack.add(victim);
      voters = votersBefore;

      String away = putBack(disaster, everVoters, disks);
      try (Clerks clerks = new Clerks(cluster, wentBack)) {
        recoverVoters(disaster, away);
        for (String office : wentBack) {
          await(office + " finds its loss", () -> hasFoundLoss(office) || clerks.hasAny());
        }
        assertThat(clerks.acknowledgedBy()).as("offices that wrote on old disks").isEmpty();
      }

      for (String office : wentBack) {
        AcceptedLoss loss =
            persistently(() -> cluster.control(via()).acceptLoss(office, disaster.name()));
        assertThat(loss.survivingSequence()).isLessThanOrEqualTo(onOldDisks.get(office));
        assertThat(loss.loggedSequence()).isEqualTo(acknowledged.get(office));
        losses.add(loss);
      }
      RunReport run = firstCompleteRun();
      assertThat(run.run()).isGreaterThan(lostRun);
      assertThat(run.cutoffs()).containsOnlyKeys(offices);
      assertThat(run.facts().losses()).containsExactlyInAnyOrderElementsOf(losses);
      assertThat(persistently(cluster.control(via())::revocations).entries()).isEqualTo(revoked);
      voters = operator.voters(via());
    }
  }

  /** Returns the number of a run that was complete meanwhile. */
  private long changeEverything(boolean alsoAVoter) throws Exception {
    List<Integer> steps = new ArrayList<>(IntStream.range(alsoAVoter ? 0 : 1, 5).boxed().toList());
    Collections.shuffle(steps, random);
    long run = 0;
    for (int step : steps) {
      switch (step) {
        case 0 -> replaceAVoter();
        case 1 -> changeWitnesses();
        case 2 -> admit("new" + deeds);
        case 3 -> run = firstCompleteRun().run();
        default -> change(deeds);
      }
      writeEverywhere();
    }
    revoke("f" + deeds);
    operator.awaitSettled(via(), offices);
    return run;
  }

  private void replaceAVoter() throws Exception {
    String joining =
        Stream.of("d", "c", "b", "a").filter(it -> !voters.contains(it)).findFirst().orElseThrow();
    if (voters.size() == 1) {
      // A file of its own, since the disaster goes back to the earlier backup.
      new Operator(cluster, folder.resolve(deeds + ".zip")).handOverByRestore(via(), joining);
    } else {
      operator.replace(via(), voters.get(random.nextInt(voters.size())), joining);
    }
    voters = operator.voters(joining);
  }

  private boolean hasFoundLoss(String office) {
    return cluster
        .node(office)
        .obstacle()
        .filter(it -> it.code() == ErrorCode.RECORDS_LOST)
        .isPresent();
  }

  private void changeVoters() throws Exception {
    if (voters.size() == 1) {
      operator.handOverByRestore("a", "d");
    } else {
      operator.replace("b", "a", "d");
    }
    voters = operator.voters("d");
    operator.awaitSettled(via(), offices);
  }

  private Map<String, Path> snapshot() throws Exception {
    cluster.close();
    Map<String, Path> disks = new TreeMap<>();
    for (String office : offices) {
      disks.put(office, cluster.copy(office));
    }
    offices.forEach(cluster::start);
    operator.awaitReady(offices);
    return disks;
  }

  private void change(int number) throws Exception {
    switch (random.nextInt(5)) {
      case 0 -> changeWitnesses();
      case 1 -> join(offices.get(random.nextInt(4)), false);
      case 2 -> admit(offices.contains("f") ? "new" + number : "f");
      case 3 -> {
        persistently(() -> cluster.control(via()).retire("f"));
        offices.remove("f");
      }
      default -> revoke("a" + number);
    }
  }

  private void changeWitnesses() throws Exception {
    int needed = 1 + random.nextInt(2);
    persistently(() -> cluster.control(via()).changeSettings(it -> it.withWitnesses(needed)));
  }

  private void admit(String office) throws Exception {
    join(office, true);
    offices.add(office);
    if (cluster.node(office) == null) {
      cluster.start(office);
    }
    operator.awaitReady(List.of(office));
  }

  /** Starts all again but one, which it returns. */
  private String putBack(Disaster disaster, Collection<String> struck, Map<String, Path> disks)
      throws Exception {
    List<String> bystanders =
        offices.stream().filter(it -> !struck.contains(it) && !it.equals(victim)).toList();
    String away = bystanders.get(random.nextInt(bystanders.size()));
    cluster.close();
    for (String voter : struck) {
      if (!voter.equals(victim)) {
        // It goes back but for what it has witnessed, or no evidence need be left.
        Path register = cluster.folder(voter).relativize(cluster.parts(voter).witnessFile());
        if (Files.exists(cluster.folder(voter).resolve(register))) {
          Files.copy(
              cluster.folder(voter).resolve(register),
              disks.get(voter).resolve(register),
              StandardCopyOption.REPLACE_EXISTING);
        }
        cluster.putBack(voter, disks.get(voter));
      }
      if (disaster != Disaster.ROLLBACK) {
        Folders.delete(cluster.parts(voter).runLogFolder());
      }
      Folders.delete(cluster.keyFolder(voter));
    }
    cluster.putBack(victim, disks.get(victim));
    offices.stream().filter(it -> !it.equals(away)).forEach(cluster::start);
    return away;
  }

  private void recoverVoters(Disaster disaster, String away) throws Exception {
    if (disaster == Disaster.ROLLBACK) {
      await("it has caught up", () -> log().filter(it -> it.obstacle().isEmpty()).isPresent());
      assertFails(ErrorCode.NOT_READY, "trust this voter", cluster.control(via())::settings);
      if (operator.isLossOnShow(via())) {
        cluster.acceptLoss(via());
      } else {
        cluster.doWithoutLogWitnesses(via());
      }
    } else {
      FoundingKind kind = disaster == Disaster.RESTORE ? FoundingKind.RESTORE : FoundingKind.ANEW;
      persistently(() -> cluster.control(via()).found(kind));
      Set<String> present = new TreeSet<>(offices);
      present.remove(away);
      if (!log().orElseThrow().read(LogState::logQuorum).isHeldBy(present)) {
        cluster.doWithoutLogWitnesses(via());
      }
      if (disaster == Disaster.RESTORE) {
        operator.restore(via());
      } else {
        cluster.confirmOffices(via());
      }
    }
    RunReport early = cluster.awaitEnd(via(), cluster.startRun(via(), Duration.ofSeconds(1)));
    assertThat(early.state()).isEqualTo(RunReport.State.FAILED);
    await(
        victim + " refuses writes",
        () ->
            cluster.node(victim).obstacle().or(cluster.node(victim)::lackOfWitnesses).isPresent());
    cluster.start(away);
  }

  /** The operator repeats only what a failed run names. */
  private RunReport firstCompleteRun() throws Exception {
    for (int tries = 0; tries < offices.size(); tries++) {
      RunReport run = cluster.awaitEnd(via(), cluster.startRun(via(), Duration.ofMinutes(1)));
      if (run.state() == RunReport.State.COMPLETE) {
        return run;
      }
      assertThat(run.failure()).containsAnyOf("has gone back", "have forgotten");
      if (run.failure().contains("your own list of all offices")) {
        listsAskedFor++;
        persistently(() -> cluster.control(via()).confirmOffices(List.copyOf(offices)));
      }
      Matcher named = Pattern.compile("(\\w+) \\((joined|retired)\\)").matcher(run.failure());
      while (named.find()) {
        String office = named.group(1);
        if (offices.contains(office)) {
          join(office, true);
        } else {
          persistently(() -> cluster.control(via()).retire(office));
        }
      }
    }
    return cluster.completeRun(via());
  }

  private void writeEverywhere() throws Exception {
    for (String office : offices) {
      operator.save(office, ++deeds);
      acknowledged.put(office, cluster.node(office).position().sequence());
    }
  }

  private void join(String office, boolean ownerFit) throws Exception {
    persistently(
        () -> {
          cluster.control(via()).putMember(new Member(office, "localhost:1", "", false, ownerFit));
          return office;
        });
  }

  private void revoke(String serial) throws Exception {
    persistently(() -> cluster.control(via()).revoke(serial));
    revoked.add(serial);
  }

  private Optional<RunLog> log() {
    return cluster.node(via()).runLog();
  }

  private String via() {
    return voters.getFirst();
  }
}
