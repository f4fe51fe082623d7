package nearjoin.server.node;

import static nearjoin.net.transport.MemoryNetwork.Verdict.DELIVER;
import static nearjoin.net.transport.MemoryNetwork.Verdict.LOSE_REQUEST;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.ClusterId;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.identity.Stamp;
import nearjoin.faults.Folders;
import nearjoin.issues.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that the cluster did not go on from is never served, and never deleted. */
class DivergedLogTest extends VoterCluster {
  private static final List<Integer> APPEND_ROUTES = List.of(2, 3, 7);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theThirdVoterYieldsToTwoThatWereRolledBackAndTrusted(boolean onlyCutOff) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      addPairAndRun(cluster, 1);
      cluster.close();
      List<Path> old = List.of(cluster.copy("a"), cluster.copy("b"));
      cluster.up();
      RunReport lost = addPairAndRun(cluster, 2);
      latestAt(cluster, "c");
      if (onlyCutOff) {
        cluster.isolate("c");
      } else {
        cluster.stop("c");
      }
      for (String voter : List.of("a", "b")) {
        cluster.stop(voter);
        cluster.putBack(voter, old.get(VOTERS.indexOf(voter)));
      }
      startAndTrust(cluster, "a", "b");
      setDeadline(cluster, "a", 77);
      cluster.network.heal();
      cluster.up();

      await("c has the new log", () -> deadlineAt(cluster, "c") == 77);
      assertThat(latestAt(cluster, "c").run()).isEqualTo(1);
      assertThat(setAside(cluster, "c")).containsExactly("run-log.diverged-0");
      awaitKept(cluster, "c", lost);
      assertThat(setAside(cluster, "a")).isEmpty();
    }
  }

  @Test
  void aNewerDiskThatReturnsAfterAllWentBackIsSetAside() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      for (String voter : VOTERS) {
        persistently(() -> cluster.control(voter).members());
      }
      cluster.close();
      List<Path> old = List.of(cluster.copy("a"), cluster.copy("b"), cluster.copy("c"));
      cluster.up();
      for (int seconds = 1; seconds <= 30; seconds++) {
        setDeadline(cluster, "c", seconds);
      }
      cluster.close();
      Path newer = cluster.copy("c");
      for (String voter : VOTERS) {
        cluster.putBack(voter, old.get(VOTERS.indexOf(voter)));
      }
      cluster.up();
      setDeadline(cluster, "a", 77);
      cluster.stop("c");
      cluster.putBack("c", newer);
      cluster.up();

      assertThat(deadlineAt(cluster, "c")).isEqualTo(77);
      assertThat(setAside(cluster, "c")).containsExactly("run-log.diverged-0");
      assertThat(setAside(cluster, "a")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewClusterWaitsRatherThanAdoptALeftoverLog(boolean afterAStart) throws Exception {
    try (TestCluster trial = new TestCluster(folder.resolve("trial"), 3, 3).up();
        TestCluster cluster = new TestCluster(folder.resolve("own"), 3, 3)) {
      setDeadline(trial, "a", 77);
      trial.close();
      if (afterAStart) {
        cluster.start("a");
        awaitProblem(cluster, "a", "waits for all voters");
        cluster.stop("a");
      }
      Path leftover =
          Files.createDirectories(cluster.folder("a").resolve("data")).resolve("run-log");
      Folders.replace(leftover, log(trial, "a"));
      VOTERS.forEach(cluster::start);

      for (String voter : VOTERS) {
        awaitProblem(cluster, voter, "may be an earlier cluster's. If so, stop a and");
      }
      cluster.stop("a");
      Folders.wipe(leftover);
      cluster.up();
      assertThat(deadlineAt(cluster, "b")).isEqualTo(Settings.DEFAULT.deadlineSeconds());
    }
  }

  /** As when a founder loses its disk before any voter has caught up, or has saved the roster. */
  @Test
  void aLogThatBeganEmptyOnItsDiskIsNotDoubted() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3)) {
      cluster.start("a");
      awaitProblem(cluster, "a", "waits for all voters");
      cluster.stop("a");
      Path beforeAnyEntry = cluster.copy("a");
      setDeadline(cluster.up(), "a", 77);
      cluster.close();
      Folders.replace(beforeAnyEntry.resolve("data/run-log"), log(cluster, "a"));
      cluster.putBack("a", beforeAnyEntry);
      cluster.wipe("b");
      cluster.wipe("c");
      VOTERS.forEach(cluster::start);
      awaitProblem(cluster, "b", "most voters have lost their run logs");
      new Operator(cluster, folder.resolve("voters.zip")).trust(VOTERS);

      assertThat(deadlineAt(cluster.up(), "b")).isEqualTo(77);
    }
  }

  @Test
  void aForeignLogBesideOneOwnAndOneEmptyIsSetAside() throws Exception {
    try (TestCluster trial = new TestCluster(folder.resolve("trial"), 3, 3).up();
        TestCluster cluster = new TestCluster(folder.resolve("own"), 3, 3).up()) {
      setDeadline(trial, "b", 66);
      trial.close();
      setDeadline(cluster, "a", 77);
      cluster.close();
      Folders.replace(log(cluster, "b"), log(trial, "b"));
      Folders.wipe(log(cluster, "c"));
      VOTERS.forEach(cluster::start);
      new Operator(cluster, folder.resolve("voters.zip")).trust(VOTERS);
      cluster.up();

      assertThat(deadlineAt(cluster, "b")).isEqualTo(77);
      assertThat(setAside(cluster, "b")).containsExactly("run-log.diverged-0");
    }
  }

  @Test
  @ExpectedToFail(bug = 2733)
  void andNoTrustIsNeededIfTheEmptyOneNeverHadAnEntry() throws Exception {
    try (TestCluster trial = new TestCluster(folder.resolve("trial"), 3, 3).up();
        TestCluster cluster = new TestCluster(folder.resolve("own"), 3, 3)) {
      setDeadline(trial, "b", 66);
      trial.close();
      cluster.network.intercept(
          (_, to, route) ->
              to.equals("c") && APPEND_ROUTES.contains(route.id()) ? LOSE_REQUEST : DELIVER);
      VOTERS.forEach(cluster::start);
      setDeadline(cluster, "a", 77);
      VOTERS.forEach(cluster::stop);
      cluster.network.intercept((_, _, _) -> DELIVER);
      Folders.replace(log(cluster, "b"), log(trial, "b"));
      VOTERS.forEach(cluster::start);

      await(
          "a has decided",
          () -> cluster.node("a").problem().map(it -> it.contains("most voters")).orElse(true));
      assertThat(cluster.node("a").problem()).isEmpty();
    }
  }

  /** Its old log is longer than the new one, so it has applied the index that it waits for. */
  @Test
  void aReturningVoterAnswersNothingFromItsOldLogWhileTheLeaderIsSlowToReachIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.close();
      List<Path> old = List.of(cluster.copy("a"), cluster.copy("b"));
      cluster.up();
      for (int seconds = 1; seconds <= 30; seconds++) {
        setDeadline(cluster, "c", seconds);
      }
      cluster.close();
      cluster.putBack("a", old.getFirst());
      cluster.putBack("b", old.getLast());
      startAndTrust(cluster, "a", "b");
      setDeadline(cluster, "a", 77);
      cluster.network.intercept(
          (_, to, route) ->
              to.equals("c") && APPEND_ROUTES.contains(route.id()) ? LOSE_REQUEST : DELIVER);
      cluster.start("c");

      awaitProblem(cluster, "c", "still catching up");
      cluster.network.intercept((_, _, _) -> DELIVER);
      assertThat(deadlineAt(cluster, "c")).isEqualTo(77);
    }
  }

  @Test
  void aVoterThatMissedNothingKeepsItsLogAfterOthersWereTrusted() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.stop("c");
      setDeadline(cluster, "a", 76);
      cluster.close();
      startAndTrust(cluster, "a", "b");
      setDeadline(cluster, "a", 77);
      cluster.up();

      assertThat(deadlineAt(cluster, "c")).isEqualTo(77);
      assertThat(setAside(cluster, "c")).isEmpty();
    }
  }

  @Test
  void officesForgetARosterThatOnlyLostEntriesHeld() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      cluster.close();
      List<Path> old = List.of(cluster.copy("a"), cluster.copy("b"));
      cluster.up();
      cluster.control("a").putMember(new Member("f", "localhost:1", "", false, false));
      assertThat(persistently(() -> cluster.control("d").members())).hasSize(6);
      VOTERS.forEach(cluster::stop);
      cluster.putBack("a", old.getFirst());
      cluster.putBack("b", old.getLast());
      startAndTrust(cluster, "a", "b");

      assertThat(persistently(() -> cluster.control("d").members())).hasSize(5);
    }
  }

  @Test
  void losingEveryLogDeletesNoResultAndDropsNoMember() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      RunReport lost = addPairAndRun(cluster, 1);
      cluster.start("f");
      cluster.control("a").putMember(new Member("f", "localhost:1", "", false, false));
      await("f has joined", cluster.node("f")::isReady);
      latestAt(cluster, "a");
      VOTERS.forEach(cluster::stop);
      VOTERS.forEach(voter -> Folders.wipe(log(cluster, voter)));
      cluster.up();

      awaitKept(cluster, "a", lost);
      cluster.awaitEnd("a", cluster.startRun("a", Duration.ofMinutes(1)));
      assertThat(cluster.completeRun("a").cutoffs()).containsKey("f");
    }
  }

  /** The other cluster is the younger, so by Raft's rules its log is the better. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLogOfAnotherClusterUnderTheSameAuthorityIsSetAside(boolean allRestart) throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("own"), 5, 3).up()) {
      RunReport own = addPairAndRun(cluster, 1);
      (allRestart ? VOTERS : List.of("c")).forEach(cluster::stop);
      try (TestCluster other = new TestCluster(folder.resolve("other"), 5, 3).up()) {
        addPairAndRun(other, 2);
        addPairAndRun(other, 3);
        other.control("a").putMember(new Member("f", "localhost:1", "", false, false));
        latestAt(other, "c");
        other.close();
        Folders.replace(log(cluster, "c"), log(other, "c"));
      }
      cluster.up();

      for (String voter : VOTERS) {
        assertThat(latestAt(cluster, voter)).isEqualTo(own);
        assertThat(persistently(() -> cluster.control(voter).members())).hasSize(5);
      }
      assertThat(setAside(cluster, "c")).containsExactly("run-log.diverged-0");
    }
  }

  /**
   * Nobody contradicts it while the other voters are down, and its roster has the higher version.
   */
  @Test
  void aVoterThatStartsAloneWithAForeignLogTakesNoMembersFromIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("own"), 5, 3).up()) {
      addPairAndRun(cluster, 1);
      VOTERS.forEach(cluster::stop);
      try (TestCluster other = new TestCluster(folder.resolve("other"), 3, 3).up()) {
        other.control("a").putMember(new Member("f", "localhost:1", "", false, false));
        setDeadline(other, "c", 77);
        setDeadline(other, "c", 78);
        other.close();
        Folders.replace(log(cluster, "c"), log(other, "c"));
      }
      cluster.start("c");
      awaitProblem(cluster, "c", "trust this voter");
      // Time for the voter's own steps, in which it would adopt the roster.
      Thread.sleep(TestCluster.TIMING.patience());
      cluster.up();

      assertThat(addPairAndRun(cluster, 2).cutoffs()).containsOnlyKeys("a", "b", "c", "d", "e");
      assertThat(setAside(cluster, "c")).containsExactly("run-log.diverged-0");
    }
  }

  @Test
  void theLogOfAClusterUnderAnotherAuthorityIsRefusedUnchanged() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      cluster.stop("a");
      Files.delete(log(cluster, "a").resolve(FolderStamp.FILE_NAME));
      new FolderStamp(Disk.REAL, log(cluster, "a")).claim(new Stamp(new ClusterId(7), "a voter"));
      cluster.start("a");

      awaitProblem(cluster, "a", "belongs to a voter of cluster 0000000000000007");
      assertThat(setAside(cluster, "a")).isEmpty();
    }
  }

  @Test
  void theLogOfAClusterUnderAnotherAuthorityYieldsToMostVoters() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      cluster.stop("a");
      Files.delete(log(cluster, "a").resolve(FolderStamp.FILE_NAME));
      new FolderStamp(Disk.REAL, log(cluster, "a")).claim(new Stamp(new ClusterId(7), "a voter"));

      cluster.up();

      assertThat(setAside(cluster, "a")).hasSize(1);
    }
  }

  private static void awaitKept(TestCluster cluster, String voter, RunReport run) throws Exception {
    Path aside = cluster.parts(voter).resultsFolder().resolve("set-aside");
    await("the result is kept", () -> Files.exists(aside.resolve(run.facts().digest())));
  }

  private static void startAndTrust(TestCluster cluster, String... voters) throws Exception {
    List.of(voters).forEach(cluster::start);
    for (String voter : voters) {
      awaitProblem(cluster, voter, "trust this voter");
    }
    for (String voter : voters) {
      cluster.control(voter).trustThisVoter();
    }
  }
}
