package nearjoin.server.node;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static nearjoin.server.node.office.LodgedPositionsTest.awaitLodged;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownLosses;
import nearjoin.server.node.membership.KnownRoster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only voter, a, goes back to a run log that knows less of the office b. */
@SideBySide
class RestoredPositionsTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @BeforeEach
  void backUpAfterOneWrite() throws Exception {
    cluster = new TestCluster(folder, 2, 1).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    cluster.awaitBranches();
    writeAndLodge("1", 1);
    operator.backUp("a");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLossOfAWriteThatOnlyTheNewLogKnewIsNoticedAfterTheRestore(boolean checksIn)
      throws Exception {
    Path old = copyOf("b");
    operator.swapDataDisks(List.of("a"));
    writeAndLodge("2", 2);
    cluster.stop("b");
    cluster.putBack("b", old);
    operator.restore("a");

    AtomicBoolean heard = new AtomicBoolean(checksIn);
    loseCheckInsUntil(heard);
    cluster.start("b");
    if (!checksIn) {
      cluster.startRun("a", Duration.ofMinutes(1));
    }

    awaitProblem("before write 2");
    heard.set(true);
    assertThat(acceptLoss().loggedSequence()).isEqualTo(2);
    assertThat(cluster.completeRun("a").facts().losses()).hasSize(1);
  }

  @Test
  void soIsThatOfOneInTheBackupThoughTheOfficeHasWrittenPastIt() throws Exception {
    Path old = copyOf("b");
    writeAndLodge("2", 2);
    operator.backUp("a");
    cluster.stop("b");
    cluster.putBack("b", old);
    operator.swapDataDisks(List.of("a"));
    cluster.up().write("b", "3", 3);
    writeAndLodge("4", 4);

    operator.restore("a");

    awaitProblem("another history");
    assertThat(acceptLoss().loggedSequence()).isEqualTo(2);
    assertThat(cluster.completeRun("a").cutoffs().get("b").records()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfficeThatKnowsOfItsLossTellsVotersWhoHaveForgottenIt(boolean emptied) throws Exception {
    Path oldVoter = copyOf("a");
    Path old = copyOf("b");
    writeAndLodge("2", 2);
    Position lost = cluster.node("b").store().position();
    cluster.stop("b");
    cluster.putBack("b", old);
    cluster.start("b");
    awaitProblem("before write 2");

    if (emptied) {
      operator.swapDataDisks(List.of("a"));
      operator.restore("a");
    } else {
      cluster.stop("a");
      cluster.putBack("a", oldVoter);
      cluster.start("a");
      operator.awaitReady(List.of("a"));
    }

    await(
        "a knows",
        () ->
            log()
                    .read(state -> state.position("b").map(Position::runningHash))
                    .equals(Optional.of(lost.runningHash()))
                || log().read(state -> state.histories().displaced("b")).isPresent());
    assertFails(ErrorCode.RECORDS_LOST, "before write 2", () -> cluster.write("b", "3", 3));
    assertThat(acceptLoss().loggedSequence()).isEqualTo(2);
    if (!emptied) {
      cluster.confirmOfficesOnceAsked("a");
    }
    assertThat(cluster.completeRun("a").facts().losses()).hasSize(1);
  }

  @Test
  void alsoIfTheyHaveGoneBackToBeforeAnEarlierLoss() throws Exception {
    Path oldVoter = copyOf("a");
    Path old = copyOf("b");
    operator.loseRecords("a", "b");
    writeAndLodge("2", 2);
    writeAndLodge("3", 3);
    putBack("b", old);
    awaitProblem("incarnation 0, not 1");

    putBack("a", oldVoter);
    cluster.acceptLoss("a");

    AcceptedLoss loss = acceptLoss();
    assertThat(loss.incarnation()).isEqualTo(2);
    assertThat(loss.loggedSequence()).isEqualTo(2);
    cluster.confirmOfficesOnceAsked("a");
    assertThat(operator.runAtMostTwice("a").facts().losses()).containsExactly(loss);
    cluster.write("b", "4", 4);
  }

  @Test
  void orToAWriteThatItLacksToo() throws Exception {
    Path old = copyOf("b");
    writeAndLodge("2", 2);
    Path oldVoter = copyOf("a");
    writeAndLodge("3", 3);
    putBack("b", old);
    awaitProblem("before write 3");

    putBack("a", oldVoter);

    assertThat(acceptLoss().loggedSequence()).isEqualTo(3);
  }

  @Test
  void andABackupThatReachesOnlyThatWriteDoesNotEndTheLoss() throws Exception {
    Path old = copyOf("b");
    writeAndLodge("2", 2);
    operator.backUpRecords("b");
    Path oldVoter = copyOf("a");
    writeAndLodge("3", 3);
    putBack("b", old);
    awaitProblem("before write 3");
    putBack("a", oldVoter);
    operator.awaitReady(List.of("a"));
    // A member that is sent the roster while it refuses writes checks in before it answers.
    Roster roster = log().read(LogState::roster);
    persistently(
        () ->
            OfficeCalls.ROSTER.ask(
                cluster.parts("a").transport(), "b", roster, Duration.ofMinutes(1)));

    cluster.stop("b");
    operator.restoreRecords("b", cluster.parts("b").cluster(), Disk.REAL);
    cluster.start("b");

    assertFails(ErrorCode.RECORDS_LOST, "before write 3", () -> cluster.write("b", "4", 4));
  }

  @Test
  void acceptingALossAgainDoesNotReplaceThoseThatTheRestoreForgot() throws Exception {
    for (int time = 0; time < 2; time++) {
      operator.loseRecords("a", "b");
      writeAndLodge("again", 1);
    }
    List<AcceptedLoss> losses = log().read(LogState::losses);
    NodeContext parts = cluster.parts("b");
    AnyVoter voters = new AnyVoter(parts, (KnownRoster) cluster.node("b").peering().roster());
    await("b has saved them", () -> new KnownLosses(parts, voters).explain(at(0), at(2)));
    loseCheckInsUntil(new AtomicBoolean());
    operator.swapDataDisks(List.of("a"));
    operator.restore("a");

    assertFails(ErrorCode.BAD_INPUT, "no loss to accept", this::acceptLoss);

    assertThat(log().read(LogState::losses)).hasSize(2).isEqualTo(losses);
  }

  @Test
  void aLateRequestToGiveRecordsUpChangesNothing() throws Exception {
    Position lost = cluster.node("b").store().position();
    operator.loseRecords("a", "b");
    writeAndLodge("2", 2);
    Position before = cluster.node("b").store().position();

    assertFails(
        ErrorCode.BAD_INPUT,
        "no loss to accept",
        () ->
            persistently(
                () ->
                    NodeCalls.GIVE_UP_ON.ask(
                        cluster.parts("a").transport(),
                        "b",
                        new NodeCalls.GiveUp(lost, List.of(), List.of()),
                        Duration.ofMinutes(1))));

    assertThat(cluster.completeRun("a").cutoffs()).containsEntry("b", before);
  }

  @Test
  void aPositionFromBeforeTheLastCompactionIsNoLoss() throws Exception {
    writeAndLodge("1", 2);
    cluster.completeRun("a");
    var _ = cluster.node("b").store().retainFrom(cluster.node("b").store().position());
    assertThat(cluster.node("b").store().deadVersionsOf("1")).isZero();

    operator.swapDataDisks(List.of("a"));
    operator.restore("a");

    cluster.write("a", "1", 2);
    assertThat(operator.runAtMostTwice("a").facts().pairs()).isOne();
  }

  @Test
  void norIsItIfTheOfficeStartedAndCompactedUnderTheEmptiedVoters() throws Exception {
    cluster.stop("b");

    compactBeforeTheRestore();

    assertThat(operator.runAtMostTwice("a").facts().losses()).isEmpty();
  }

  @Test
  void norIfAnEarlierRestoreKnewNoPositionOfIt() throws Exception {
    cluster.stop("b");
    operator.swapDataDisks(List.of("a"));
    Files.delete(operator.backupFile());
    operator.backUp("a");
    startAndLodge();
    cluster.stop("b");
    operator.swapDataDisks(List.of("a"));
    operator.restore("a");
    startAndLodge();

    assertNoLossAfterAnOldBackupIsRestored();
  }

  @Test
  void norIfItBroughtItsRecordsToVotersThatWereNeverRestored() throws Exception {
    cluster.stop("b");
    operator.swapDataDisks(List.of("a"));
    startAndLodge();

    assertNoLossAfterAnOldBackupIsRestored();
  }

  @Test
  void butOneThatItLackedThenIs() throws Exception {
    operator.backUpRecords("b");
    loseASecondWriteAndBothDisks();
    operator.restoreRecords("b", cluster.parts("b").cluster(), Disk.REAL);

    compactBeforeTheRestore();

    AcceptedLoss loss = acceptLoss();
    assertThat(loss.loggedSequence()).isEqualTo(2);
    assertThat(loss.survivingSequence()).isOne();
    assertThat(operator.runAtMostTwice("a").facts().losses()).containsExactly(loss);
  }

  @Test
  void alsoIfItStartedEmpty() throws Exception {
    loseASecondWriteAndBothDisks();

    compactBeforeTheRestore();

    AcceptedLoss loss = acceptLoss();
    assertThat(loss.loggedSequence()).isEqualTo(2);
    assertThat(loss.survivingSequence()).isZero();
  }

  @Test
  void orWroteAndCompactedUnderAnOlderBackupOfTheVoters() throws Exception {
    Path old = copyOf("b");
    Path older = Files.move(operator.backupFile(), folder.resolve("older.zip"));
    writeAndLodge("2", 2);
    operator.backUp("a");
    Path newer = Files.move(operator.backupFile(), folder.resolve("newer.zip"));
    cluster.stop("b");
    cluster.putBack("b", old);
    operator.swapDataDisks(List.of("a"));
    Files.move(older, operator.backupFile());
    operator.restore("a");
    cluster.up();
    overwriteAndCompact();

    operator.swapDataDisks(List.of("a"));
    Files.move(newer, operator.backupFile(), StandardCopyOption.REPLACE_EXISTING);
    operator.restore("a");

    AcceptedLoss loss = acceptLoss();
    assertThat(loss.loggedSequence()).isEqualTo(2);
    assertThat(loss.survivingSequence()).isOne();
  }

  @Test
  void anOnlyVoterWhoseDisksHaveGoneBackHasPositionsLodgedAgain() throws Exception {
    Path old = copyOf("a");
    writeAndLodge("2", 2);
    cluster.stop("a");
    cluster.putBack("a", old);

    cluster.up();

    awaitLodged(cluster, "b");
  }

  private void startAndLodge() throws Exception {
    cluster.up();
    awaitLodged(cluster, "b");
  }

  private void assertNoLossAfterAnOldBackupIsRestored() throws Exception {
    writeAndLodge("1", 2);
    Files.delete(operator.backupFile());
    operator.backUp("a");
    writeAndLodge("1", 3);
    cluster.completeRun("a");
    var _ = cluster.node("b").store().retainFrom(cluster.node("b").store().position());
    assertThat(cluster.node("b").store().deadVersionsOf("1")).isZero();
    operator.swapDataDisks(List.of("a"));
    operator.restore("a");

    assertFails(ErrorCode.BAD_INPUT, "no loss to accept", this::acceptLoss);
  }

  private void loseASecondWriteAndBothDisks() throws Exception {
    writeAndLodge("2", 2);
    cluster.stop("b");
    cluster.wipe("b");
    Files.delete(operator.backupFile());
    operator.backUp("a");
  }

  /** The stopped b starts under an emptied a. After a run the operator must empty a again. */
  private void compactBeforeTheRestore() throws Exception {
    operator.swapDataDisks(List.of("a"));
    cluster.up();
    overwriteAndCompact();
    cluster.stop("b");
    operator.swapDataDisks(List.of("a"));
    cluster.up();
    operator.restore("a");
  }

  private void overwriteAndCompact() throws Exception {
    for (int deed = 3; deed < 7; deed++) {
      writeAndLodge("1", deed);
    }
    operator.runAtMostTwice("a");
    var _ = cluster.node("b").store().retainFrom(cluster.node("b").store().position());
    assertThat(cluster.node("b").store().deadVersionsOf("1")).isZero();
  }

  private void writeAndLodge(String id, int deed) throws Exception {
    cluster.write("b", id, deed);
    awaitLodged(cluster, "b");
  }

  private Path copyOf(String office) throws Exception {
    cluster.stop(office);
    Path copy = cluster.copy(office);
    cluster.up();
    return copy;
  }

  private void putBack(String office, Path disks) throws Exception {
    cluster.stop(office);
    cluster.putBack(office, disks);
    cluster.start(office);
  }

  /** Or until b is asked to give records up. */
  private void loseCheckInsUntil(AtomicBoolean over) {
    cluster.network.intercept(
        (caller, _, route) -> {
          over.compareAndSet(false, route.equals(NodeCalls.GIVE_UP_ON.route()));
          return caller.equals("b") && route.equals(NodeCalls.CHECK_IN.route()) && !over.get()
              ? Verdict.LOSE_REQUEST
              : Verdict.DELIVER;
        });
  }

  private AcceptedLoss acceptLoss() throws Exception {
    return persistently(() -> cluster.control("a").acceptLoss("b", "Fire"));
  }

  private void awaitProblem(String words) throws Exception {
    VoterCluster.awaitProblem(cluster, "b", words);
  }

  private RunLog log() {
    return cluster.node("a").runLog().orElseThrow();
  }

  private static Position at(int incarnation) {
    return new Position(incarnation, 1, 0, 0, 0);
  }
}
