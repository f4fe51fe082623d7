package nearjoin.server.node.office;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.cluster.witness.Testimony;
import nearjoin.cluster.witness.WitnessReport;
import nearjoin.common.codec.Fuzz;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Timing;
import nearjoin.faults.Folders;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.DuplicateGuard;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.RosterFiles;
import nearjoin.server.node.voter.PositionReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SideBySide
public class LodgedPositionsTest {
  /** A write then waits for half a minute, however busy the machine is. */
  private static final Timing PATIENT = Timing.of(Duration.ofSeconds(1), Duration.ofMinutes(5));

  @TempDir Path folder;

  @Test
  void aWriteLostWithBothCopiesIsNoticedThoughNoRunHasSeenIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("a", "1", 1);
      cluster.completeRun("a");
      cluster.stop("b");
      Path beforeTheWrite = cluster.copy("b");
      cluster.up().write("b", "1", 1);
      awaitLodged(cluster, "b");
      cluster.stop("b");
      cluster.putBack("b", beforeTheWrite);
      cluster.start("b");

      assertFails(ErrorCode.RECORDS_LOST, "before write 1", () -> cluster.write("b", "2", 2));
      long run = cluster.startRun("a", Duration.ofSeconds(1));
      assertThat(cluster.awaitEnd("a", run).failure()).isNotNull();
      assertThat(cluster.control("a").acceptLoss("b", "restored").loggedSequence()).isOne();
      cluster.write("b", "1", 1);
      awaitLodged(cluster, "b");
      assertThat(cluster.completeRun("a").facts().pairs()).isOne();
    }
  }

  @Test
  void theLossOfAWriteIsNoticedFromItsAcknowledgementOnThoughOneVoterIsAway() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).withTiming(PATIENT).up()) {
      cluster.stop("d");
      Path beforeTheWrite = cluster.copy("d");
      cluster.up().stop(cluster.leader().equals("a") ? "b" : "a");
      cluster.write("d", "1", 1);
      cluster.node("d").awaitReported();
      cluster.stop("d");
      cluster.putBack("d", beforeTheWrite);
      cluster.start("d");
      assertFails(ErrorCode.RECORDS_LOST, "before write 1", () -> cluster.write("d", "2", 2));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCutOffOfficeIsReportedLaterEvenIfItGaveACutoffThatWasNotLogged(int witnesses)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withWitnesses(witnesses).up()) {
      cluster.network.intercept(
          (_, callee, route) -> {
            if (route.equals(OfficeCalls.CUTOFF.route()) && callee.equals("b")) {
              return MemoryNetwork.Verdict.LOSE_ANSWER;
            }
            return route.equals(PositionReport.ROUTE)
                    || route.equals(WitnessReport.ROUTE)
                    || route.equals(NodeCalls.CHECK_IN.route())
                ? MemoryNetwork.Verdict.LOSE_REQUEST
                : MemoryNetwork.Verdict.DELIVER;
          });
      cluster.write("b", "1", 1);
      if (witnesses == 0) {
        cluster.node("b").awaitReported();
      } else {
        assertFails(ErrorCode.NOT_READY, "acknowledges no write", cluster.node("b")::awaitReported);
      }
      long run = cluster.startRun("a", Duration.ofSeconds(1));
      assertThat(cluster.awaitEnd("a", run).failure()).isNotNull();

      cluster.network.intercept((_, _, _) -> MemoryNetwork.Verdict.DELIVER);
      awaitLodged(cluster, "b");
    }
  }

  @Test
  void aReportThatFollowsAnotherPositionIsLeftOutOnceEveryNodeCanCheckThat() {
    Position logged = new Position(0, 2, 22, 2, 20);
    Position forked = new Position(0, 3, 99, 3, 30);
    for (int version : List.of(Release.FIRST_VERSION, Release.SECOND_VERSION)) {
      LogState state = new LogState();
      Member member = new Member("b", "127.0.0.1:1", "http://127.0.0.1:2", true, true);
      state.apply(new Entry.PutMember(member));
      state.apply(new Entry.NoteRelease("b", new Release("any", version)));
      for (Position reported : List.of(logged, forked)) {
        state.apply(new Entry.ReportPositions(Map.of("b", reported), Map.of("b", 0)));
      }
      assertThat(state.position("b")).contains(version == Release.FIRST_VERSION ? forked : logged);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfficeLodgesItsPositionAgainAfterTheVotersAreLost(boolean restored) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.backUp("a");
      cluster.write("b", "1", 1);
      awaitLodged(cluster, "b");

      operator.swapDataDisks(List.of("a"));
      if (restored) {
        operator.restore("a");
      }

      awaitLodged(cluster, "b");
    }
  }

  @Test
  void aFormerMachineThatMissedItsOfficesMoveLodgesAndAcknowledgesNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withTiming(PATIENT).up()) {
      cluster.network.intercept(
          (_, callee, _) ->
              callee.equals("b")
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER);
      cluster.control("a").putMember(new Member("b", "localhost:2", "", false, true));

      assertWriteIsNeitherLodgedNorAcknowledged(cluster);
    }
  }

  @Test
  void norDoesAVoters() throws Exception {
    CompletableFuture<Void> over = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(folder, 3, 3).withTiming(PATIENT).up()) {
      try {
        cluster.network.intercept(
            (caller, callee, route) -> {
              if (caller.equals("b") && route.equals(NodeCalls.CHECK_IN.route())) {
                // One that fails would ask for the roster too, but later than a write waits.
                over.join();
              }
              return !caller.equals(callee)
                      && (callee.equals("b")
                          || (caller.equals("b") && route.phase().equals("run-log")))
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER;
            });
        TestCluster.persistently(
            () -> {
              cluster.control("a").putMember(new Member("b", "localhost:2", "", true, true));
              return null;
            });

        assertWriteIsNeitherLodgedNorAcknowledged(cluster);
      } finally {
        over.complete(null);
      }
    }
  }

  @Test
  void aRestartWhileCutOffDoesNotForgetAMove() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("b", "1", 1);
      cluster.network.intercept(
          (_, callee, _) ->
              callee.equals("b")
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER);
      cluster.control("a").putMember(new Member("b", "localhost:2", "", false, true));
      await(
          "b has saved the roster",
          () -> {
            ((KnownRoster) cluster.node("b").peering().roster()).refresh();
            return new RosterFiles(cluster.parts("b"))
                .fromDataFolder()
                .filter(it -> it.member("b").address().equals("localhost:2"))
                .isPresent();
          });
      cluster.close();

      cluster.start("b");

      await("b doubts", () -> cluster.node("b").problem().orElse("").contains("may be a copy"));
    }
  }

  /** Each call takes under half of the wait, and the three together longer than it. */
  @Test
  void aWriteWaitsOnWhileAVoterAnswers() throws Exception {
    Timing timing = Timing.of(Duration.ofSeconds(1), Duration.ofSeconds(100));
    try (TestCluster cluster = beforeThirdVersion(folder, timing)) {
      cluster
          .node("a")
          .runLog()
          .orElseThrow()
          .submit(new Entry.PutMember(new Member("f", "localhost:1", "", false, true)));
      cluster.network.intercept(
          (caller, _, route) -> {
            if (caller.equals("d")
                && (route.equals(PositionReport.ROUTE)
                    || route.equals(NodeCalls.CHECK_IN.route()))) {
              new CompletableFuture<>().completeOnTimeout(null, 4, TimeUnit.SECONDS).join();
            }
            return MemoryNetwork.Verdict.DELIVER;
          });

      cluster.write("d", "1", 1);
      cluster.node("d").awaitReported();

      Optional<Position> logged =
          cluster.node("a").runLog().orElseThrow().readConfirmed(state -> state.position("d"));
      assertThat(logged).isPresent();
    }
  }

  @Test
  void reportsThatAVoterTookUnderAnOldRosterAreLeftOut() {
    LogState state = new LogState();
    state.apply(new Entry.PutMember(new Member("b", "127.0.0.1:1", "", true, true)));
    state.apply(new Entry.NoteRelease("b", new Release("any", Release.SECOND_VERSION)));
    Map<String, Position> report = Map.of("b", new Position(0, 2, 22, 2, 20));
    long version = state.roster().version();

    state.apply(new Entry.ReportPositions(report, Map.of("b", 0), version - 1, Map.of()));
    assertThat(state.position("b")).isEmpty();

    state.apply(new Entry.ReportPositions(report, Map.of("b", 0), version, Map.of()));
    assertThat(state.position("b")).isPresent();
  }

  @Test
  void norDoesOneWhoseAddressAnotherHasTakenOver() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withTiming(PATIENT).up()) {
      DuplicateGuard.IDENTIFY.serve(cluster.network.takeOver("b"), (_, _) -> false);
      cluster.shiftClock(Duration.ofMinutes(10));

      assertWriteIsNeitherLodgedNorAcknowledged(cluster);
    }
  }

  /** That also ends the original's datagram sessions, so that it has its address checked. */
  @Test
  void aCopyThatIsGivenTheAddressLaterChecksInAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up().awaitBranches()) {
      cluster.write("b", "1", 1);
      cluster.completeRun("a");
      AtomicBoolean copyHasAddress = new AtomicBoolean();
      DuplicateGuard.IDENTIFY.serve(cluster.network.takeOver("b"), (_, _) -> copyHasAddress.get());
      cluster.shiftClock(Duration.ofMinutes(10));
      cluster.node("b").store().write(List.of(Change.delete("1")));
      await("it stands aside", () -> refusalAt(cluster, "b").contains("Another process answers"));
      Position originals = new Position(0, 9, 99, 9, 90);
      RunLog log = cluster.node("a").runLog().orElseThrow();
      log.submit(new Entry.ReportPositions(Map.of("b", originals), null));

      copyHasAddress.set(true);

      await(
          "it finds that it lacks writes",
          () -> cluster.node("b").problem().orElse("").contains("write 9"));
    }
  }

  private static String refusalAt(TestCluster cluster, String office) {
    return String.valueOf(catchThrowable(() -> cluster.node(office).awaitReported()));
  }

  private static void assertWriteIsNeitherLodgedNorAcknowledged(TestCluster cluster)
      throws InterruptedException {
    assertThatThrownBy(
            () -> {
              cluster.write("b", "1", 1);
              cluster.node("b").awaitReported();
            })
        .hasMessageContaining("address");
    Optional<Position> logged =
        cluster.node("a").runLog().orElseThrow().read(state -> state.position("b"));
    assertThat(logged).isEmpty();
    Testimony.Question question = new Testimony.Question(List.of("b"), false);
    assertThat(
            Testimony.CALL
                .ask(cluster.parts("a").transport(), "a", question, Duration.ofMinutes(1))
                .positions())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartWhileCutOffDoesNotForgetALoss(boolean emptied) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("b", "1", 1);
      cluster.stop("b");
      Path old = cluster.copy("b");
      cluster.up().write("b", "2", 2);
      awaitLodged(cluster, "b");
      cluster.stop("b");
      Path whole = cluster.wipe("b");
      if (!emptied) {
        Files.move(old, cluster.folder("b"));
      }
      cluster.start("b");
      await("b knows", () -> cluster.node("b").problem().orElse("").contains("before write 2"));
      cluster.stop("b");
      cluster.stop("a");

      cluster.start("b");
      await(
          "b still knows", () -> cluster.node("b").problem().orElse("").contains("before write 2"));
      assertFails(ErrorCode.RECORDS_LOST, "before write 2", () -> cluster.write("b", "3", 3));

      cluster.stop("b");
      Folders.replace(cluster.parts("b").storeFolder(), whole.resolve("data/store"));
      cluster.start("b");
      cluster.control("b").trustThisVoter();
      await("the restored office goes on alone", () -> cluster.node("b").isReady());
    }
  }

  @Test
  void aVoterThatCannotLogItsOwnPositionTurnsToTheOthers() throws Exception {
    try (TestCluster cluster = beforeThirdVersion(folder, TestCluster.TIMING)) {
      cluster.network.intercept(
          (caller, callee, route) ->
              (caller.equals("c") || callee.equals("c")) && route.phase().equals("run-log")
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER);

      cluster.write("c", "1", 1);

      RunLog log = cluster.node("a").runLog().orElseThrow();
      await("c has lodged its position", () -> log.read(state -> state.position("c")).isPresent());
    }
  }

  @Test
  void aPausedVoterDoesNotHoldUpTheReportOfOneWhoseRosterIsOld() throws Exception {
    CompletableFuture<Void> asked = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      try {
        cluster.network.intercept(
            (caller, callee, route) -> {
              if (caller.equals("b")
                  && callee.equals("c")
                  && route.equals(NodeCalls.NEWER_ROSTER.route())) {
                asked.complete(null);
                resumed.join();
              }
              boolean bringsNews =
                  route.phase().equals("run-log") || route.equals(OfficeCalls.ROSTER.route());
              return (caller.equals("b") || callee.equals("b")) && bringsNews && !asked.isDone()
                  ? MemoryNetwork.Verdict.LOSE_REQUEST
                  : MemoryNetwork.Verdict.DELIVER;
            });
        TestCluster.persistently(() -> cluster.control("a").revoke("abc"));

        cluster.write("b", "1", 1);

        awaitLodged(cluster, "b");
      } finally {
        resumed.complete(null);
      }
    }
  }

  @Test
  void anOfficeThatDoesNotWriteSendsNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("b", "1", 1);
      awaitLodged(cluster, "b");
      AtomicInteger lodgements = new AtomicInteger();
      cluster.network.intercept(
          (_, _, route) -> {
            lodgements.addAndGet(
                route.equals(PositionReport.ROUTE) || route.equals(WitnessReport.ROUTE) ? 1 : 0);
            return MemoryNetwork.Verdict.DELIVER;
          });
      Thread.sleep(TestCluster.TIMING.patience().multipliedBy(3));
      assertThat(lodgements).hasValue(0);
    }
  }

  @Test
  void statusNamesTheOfficesWhoseMirrorIsOnTheStoresDisk() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      assertThat(cluster.control("a").status().mirroredOnOneDisk()).containsExactly("a");
    }
  }

  @Test
  void aLoggedPositionNeverGoesBack() {
    LogState state = new LogState();
    Position latest = new Position(1, 5, 55, 5, 50);
    for (Position lodged :
        List.of(
            new Position(1, 3, 33, 3, 30),
            latest,
            new Position(1, 4, 44, 4, 40),
            new Position(0, 9, 99, 9, 90))) {
      state.apply(new Entry.ReportPositions(Map.of("b", lodged), null));
    }
    assertThat(state.position("b")).contains(latest);
  }

  @Test
  void aMangledLodgementIsReadOrRefused() {
    Position position = new Position(0, 50_000, -7, 49_000, 30_000_000);
    for (long branch : List.of(Branch.NONE, -5L)) {
      PositionReport report = new PositionReport(new BranchPosition(position, branch), -3, 7);
      assertThat(PositionReport.decode(report.encode())).isEqualTo(report);
      Fuzz.DEFAULT.check(report.encode(), PositionReport::decode);
    }
  }

  /** The voters a, b and c, and the office d. A fifth member holds the cluster version back. */
  static TestCluster beforeThirdVersion(Path folder, Timing timing) throws Exception {
    TestCluster cluster = new TestCluster(folder, 5, 3).withTiming(timing).fromVersionOne();
    List<String> running = List.of("a", "b", "c", "d");
    running.forEach(cluster::start);
    await("they are ready", () -> running.stream().allMatch(it -> cluster.node(it).isReady()));
    return cluster;
  }

  /** Asks the run log and the witnesses, as the office does at a start. */
  public static void awaitLodged(TestCluster cluster, String office) throws Exception {
    await(
        office + " has lodged its position",
        () -> TestCluster.persistently(() -> isLodged(cluster, office)));
  }

  private static boolean isLodged(TestCluster cluster, String office) throws InterruptedException {
    NodeContext parts = cluster.parts(office);
    NodeCalls.Hello hello = new NodeCalls.Hello(0, Release.THIS, null, null);
    NodeCalls.CheckIn answer =
        NodeCalls.CHECK_IN.ask(parts.transport(), "a", hello, Duration.ofMinutes(1));
    BranchPosition head = cluster.node(office).store().head();
    if (answer.panels() == null || answer.panels().current().needed() == 0) {
      return head.equals(answer.logged());
    }
    cluster.node(office).awaitReported();
    return Inquiry.byOffice(parts.transport(), parts.timing(), answer.panels(), null)
        .about(office)
        .positions()
        .stream()
        .anyMatch(it -> it.position().runningHash() == head.position().runningHash());
  }
}
