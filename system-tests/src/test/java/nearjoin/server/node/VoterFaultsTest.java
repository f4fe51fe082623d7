package nearjoin.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.net.transport.MemoryNetwork.Verdict.DELIVER;
import static nearjoin.net.transport.MemoryNetwork.Verdict.LOSE_REQUEST;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.join.Join;
import nearjoin.join.postings.OneRunJoin;
import nearjoin.net.transport.Transport;
import nearjoin.results.ListedPairs;
import nearjoin.results.ResultDelta;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.server.review.Verdicts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The voters a, b and c hold no records here, so that their disks can be lost freely. */
@SideBySide
class VoterFaultsTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");

  @TempDir Path folder;

  /** As a joining voter is after a restart: it has no quorum until that caller has added it. */
  @Test
  void aVoterWithoutAQuorumTakesARosterWithoutWaitingForOne() throws Exception {
    Timing patient = Timing.of(Duration.ofMinutes(1), Duration.ofMinutes(1));
    try (TestCluster cluster = new TestCluster(folder, 3, 3).withTiming(patient)) {
      cluster.start("a");
      await(
          "a has opened its log",
          () -> !cluster.node("a").problem().orElseThrow().contains("opening"));
      Transport leader = cluster.network.join("b");
      Roster roster = Roster.founding(cluster.parts("a").founders());

      assertTimeoutPreemptively(
          Duration.ofSeconds(30),
          () -> OfficeCalls.ROSTER.ask(leader, "a", roster, patient.patience()));
    }
  }

  @Test
  void aNewLeaderResumesFromTheLoggedCutoffsDecisionsAndFiles() throws Exception {
    CountDownLatch decided = new CountDownLatch(1);
    OneRunJoin join =
        (_, control) -> {
          if (control.decision("plan").isEmpty()) {
            control.saveFile("table", "saved".getBytes(UTF_8));
            control.decide("plan", "decided".getBytes(UTF_8));
            decided.countDown();
            Thread.currentThread().join();
          }
          String plan = new String(control.decision("plan").orElseThrow(), UTF_8);
          String table = new String(control.file("table").orElseThrow(), UTF_8);
          ResultDelta none = new ResultDelta(true, Set.of(), Map.of(), ListedPairs.NONE, List.of());
          return new Join.Outcome(none, new byte[0], Map.of(plan, table));
        };
    try (TestCluster cluster = new TestCluster(folder, 4, 3).joiningWith((_, _, _) -> join).up()) {
      long run = cluster.startRun("d", Duration.ofMinutes(1));
      decided.await();
      String leader = cluster.leader();
      cluster.write("d", "after the cutoff", 1);
      cluster.stop(leader);

      RunReport.Published facts = cluster.awaitEnd("d", run).facts();
      assertThat(facts.notes()).containsEntry("decided", "saved");
      assertThat(facts.records()).isZero();
      assertThat(facts.traffic().estimatedNodes()).containsExactly(leader);
    }
  }

  @Test
  void aCutOffLeaderRefusesToSayWhatIsLatest() throws Exception {
    try (TestCluster cluster = published()) {
      String leader = cluster.leader();
      cluster.node(leader).openResult(OptionalLong.empty());
      cluster.isolate(leader);
      assertFails(
          ErrorCode.NOT_READY,
          "quorum",
          () -> cluster.node(leader).openResult(OptionalLong.empty()));
    }
  }

  @Test
  void replacingEveryVotersDiskInTurnLosesNothing() throws Exception {
    try (TestCluster cluster = published()) {
      putVerdict(cluster, "a");
      for (String voter : VOTERS) {
        cluster.stop(voter);
        cluster.wipe(voter);
        cluster.up();
      }
      assertLatest(cluster, "a", 1);
      assertHasVerdict(cluster, "a");
    }
  }

  @Test
  void oneIntactDiskIsEnoughOnceTheVotersAreTrusted() throws Exception {
    try (TestCluster cluster = published()) {
      assertLatest(cluster, "c", 1);
      cluster.close();
      cluster.wipe("a");
      cluster.wipe("b");
      VOTERS.forEach(cluster::start);
      new Operator(cluster, folder.resolve("voters.zip")).trust(VOTERS);
      cluster.up();
      assertLatest(cluster, "a", 1);
    }
  }

  @Test
  void aCutOffVoterDoesNotReportAFinishedRunWhichAnErasureMayHaveChanged() throws Exception {
    try (TestCluster cluster = published()) {
      assertLatest(cluster, "c", 1);
      cluster.isolate("c");

      assertFails(ErrorCode.NOT_READY, "", () -> cluster.control("c").watchRun(1, Duration.ZERO));
    }
  }

  /** Plain Raft would let the two voters that lack the verdict elect a leader, and lose it. */
  @Test
  void anOldDiskAndALaggingVoterDoNotMakeAQuorum() throws Exception {
    try (TestCluster cluster = published()) {
      cluster.stop("a");
      Path oldDisk = cluster.copy("a");
      cluster.up();
      cluster.network.partition(List.of("c"), List.of("a", "b"));
      await("a verdict is logged", () -> persistently(() -> putVerdict(cluster, "a")));
      cluster.stop("a");
      cluster.stop("b");
      cluster.putBack("a", oldDisk);
      cluster.network.heal();
      cluster.start("a");

      await("a names b", () -> cluster.node("a").problem().orElse("").contains("not heard from b"));
      assertFails(ErrorCode.NOT_READY, "quorum", () -> cluster.control("c").latestComplete());
      cluster.up();
      assertLatest(cluster, "a", 1);
      assertHasVerdict(cluster, "a");
    }
  }

  /** The two that remain have logs that do not name the newcomer, and must still elect it. */
  @Test
  void aNewVoterIsElectedWhenItAloneHoldsTheLog() throws Exception {
    try (TestCluster cluster = published()) {
      cluster.stop("a");
      Path oldDisk = cluster.copy("a");
      cluster.up();
      cluster.stop("b");
      replace(cluster, "a", "c", "d");
      await("a verdict is logged", () -> persistently(() -> putVerdict(cluster, "a")));
      cluster.stop("a");
      cluster.putBack("a", oldDisk);
      cluster.up();

      assertLatest(cluster, "a", 1);
      assertHasVerdict(cluster, "b");
    }
  }

  @Test
  void anOperatorGetsPastALostVoterAndReplacesItAndThenTheLeader() throws Exception {
    try (TestCluster cluster = published()) {
      cluster.stop("c");
      cluster.stop("a");
      cluster.start("a");
      await("a names c", () -> cluster.node("a").problem().orElse("").contains("not heard from c"));
      cluster.control("a").trustThisVoter();
      replace(cluster, "a", "c", "d");
      cluster.control("d").retire("c");
      String leader = cluster.leader();
      replace(cluster, leader.equals("a") ? "b" : "a", leader, "e");

      assertThat(persistently(() -> cluster.control(leader).members()))
          .filteredOn(Member::voter)
          .extracting(Member::office)
          .hasSize(3)
          .contains("e")
          .doesNotContain(leader, "c");
      assertLatest(cluster, "e", 1);
      assertThat(cluster.completeRun(leader).facts().pairs()).isEqualTo(1);
    }
  }

  @Test
  void aReplacementWhoseNewcomerDiesIsUndoneBeforeAnotherBegins() throws Exception {
    try (TestCluster cluster = published()) {
      stallReplacement(cluster);
      cluster.stop("d");
      assertThatThrownBy(() -> replace(cluster, "a", "c", "e")).hasMessageContaining("half done");

      replace(cluster, "a", "d", "c");
      replace(cluster, "a", "c", "e");
      assertThat(voters(cluster)).containsExactly("a", "b", "e");
      assertLatest(cluster, "e", 1);
    }
  }

  @Test
  void aHalfDoneReplacementThatIsEndedWithOtherNamesStillAddsBeforeItRemoves() throws Exception {
    try (TestCluster cluster = published()) {
      stallReplacement(cluster);
      cluster.network.intercept((_, _, _) -> DELIVER);

      replace(cluster, "a", "b", "c");
      assertThat(voters(cluster)).containsExactly("a", "c", "d");
      assertLatest(cluster, "d", 1);
    }
  }

  @Test
  void aDamagedResultAndALogThatCannotBeOpenedAreRepairedFromTheOthers() throws Exception {
    try (TestCluster cluster = published()) {
      String digest = cluster.node("a").openResult(OptionalLong.empty()).result().digest();
      cluster.stop("a");
      Path file = cluster.folder("a").resolve("data/results").resolve(digest);
      byte[] intact = Files.readAllBytes(file);
      byte[] damaged = intact.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      Path snapshots =
          Folders.walk(cluster.folder("a")).stream()
              .filter(one -> one.endsWith("sm"))
              .findAny()
              .orElseThrow();
      Files.writeString(snapshots.resolve("snapshot.1_1"), "?");
      cluster.up();
      assertThat(file).hasBinaryContent(intact);
      assertThat(cluster.folder("a").resolve("data/run-log.damaged-0")).isDirectory();
      assertLatest(cluster, "a", 1);
    }
  }

  @Test
  void aVoterThatIsStoppedAsItStartsKeepsItsLog() throws Exception {
    try (TestCluster cluster = published()) {
      for (int i = 0; i < 3; i++) {
        cluster.stop("a");
        cluster.start("a");
      }
      assertLatest(cluster, "a", 1);
      assertThat(cluster.folder("a").resolve("data/run-log.damaged-0")).doesNotExist();
    }
  }

  @Test
  void aLogThatWentBackNeverReusesARunsNumber() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      cluster.write("b", "1", 1);
      cluster.completeRun("a");
      cluster.stop("a");
      Path oldDisk = cluster.copy("a");
      cluster.up();
      cluster.write("c", "1", 1);
      cluster.completeRun("a");
      cluster.completeRun("a");
      cluster.stop("a");
      cluster.putBack("a", oldDisk);
      cluster.up();
      cluster.write("c", "2", 1);

      cluster.confirmOfficesOnceAsked("a");
      long reused = cluster.startRun("a", Duration.ofMinutes(1));
      assertThat(cluster.awaitEnd("a", reused).failure()).contains("gone back", "run 3");
      RunReport next = cluster.completeRun("a");
      assertThat(next.run()).isEqualTo(4);
      assertThat(next.facts().pairs()).isEqualTo(2);
    }
  }

  private TestCluster published() throws Exception {
    TestCluster cluster = new TestCluster(folder, 5, 3).up();
    cluster.write("d", "1", 1);
    cluster.write("e", "1", 1);
    cluster.completeRun("d");
    return cluster;
  }

  private static boolean putVerdict(TestCluster cluster, String voter) throws InterruptedException {
    Review review = Review.at(cluster, voter);
    review.verdicts().put(review.cluster(1), Review.duplicate("kept"), Verdicts.ANY, "ada");
    return true;
  }

  private static void stallReplacement(TestCluster cluster) throws Exception {
    cluster.network.intercept(
        (caller, _, route) ->
            caller.equals("d") && route.phase().equals("run-log") ? LOSE_REQUEST : DELIVER);
    await(
        "d has a seat that it cannot take",
        () -> {
          assertFails(ErrorCode.NOT_READY, "", () -> cluster.control("a").replaceVoter("c", "d"));
          return voters(cluster).contains("d");
        });
  }

  private static void replace(TestCluster cluster, String via, String leaving, String joining)
      throws Exception {
    persistently(
        () -> {
          cluster.control(via).replaceVoter(leaving, joining);
          return null;
        });
  }

  private static List<String> voters(TestCluster cluster) throws Exception {
    return persistently(() -> cluster.control("a").members()).stream()
        .filter(Member::voter)
        .map(Member::office)
        .toList();
  }

  private static void assertLatest(TestCluster cluster, String voter, long run) throws Exception {
    PinnedResult pinned = persistently(() -> cluster.node(voter).openResult(OptionalLong.empty()));
    assertThat(pinned.report().run()).isEqualTo(run);
    assertThat(pinned.result().summary().pairs()).isEqualTo(1);
  }

  private static void assertHasVerdict(TestCluster cluster, String voter) throws Exception {
    Review review = persistently(() -> Review.at(cluster, voter));
    assertThat(review.verdicts().on(review.cluster(1))).isEqualTo(Review.duplicate("kept"));
  }
}
