package nearjoin.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.net.transport.Transport;
import nearjoin.records.store.Branch;
import nearjoin.records.store.Change;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.query.Result;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.office.LodgedPositionsTest;
import nearjoin.server.node.voter.PositionReport;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An office goes back to old disks while it is cut off, and gives lost writes' numbers to others.
 */
class UnconfirmedWritesTest extends VoterCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyDoNotPassForTheLostOnes(boolean restartsBetween) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      Path old = copyOfBAfter(cluster, "kept", 1);
      filePair(cluster, "changed", 2);
      filePair(cluster, "gone", 3);
      cluster.completeRun("a");

      startBCutOff(cluster, old);
      cluster.write("b", "changed", 3);
      if (restartsBetween) {
        cluster.stop("b");
        cluster.start("b");
        cluster.control("b").trustThisVoter();
      }
      cluster.write("b", "gone", 4);
      AcceptedLoss loss = healAndAccept(cluster);

      assertThat(loss.loggedSequence()).isEqualTo(3);
      assertThat(loss.survivingSequence()).isOne();
      assertThat(persistently(() -> cluster.control("a").acceptLoss("b", "snapshot")))
          .isEqualTo(loss);
    }
  }

  @Test
  void alsoIfTheDataDiskIsLostAfterwards() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      diverge(cluster);

      cluster.stop("b");
      PathUtils.deleteDirectory(cluster.parts("b").data());
      cluster.start("b");

      assertThat(healAndAccept(cluster).survivingSequence()).isOne();
    }
  }

  @Test
  void orABackupOfThemIsRestoredToNewDisks() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      diverge(cluster);

      moveBToNewDisks(cluster);

      assertThat(healAndAccept(cluster).survivingSequence()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfAReleaseWithoutBranchesTookThem(boolean hasKeptRun) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up().awaitBranches()) {
      restartBWith(cluster, "kept");
      if (hasKeptRun) {
        cluster.completeRun("a");
      }
      restartBWith(cluster, "kept", "changed", "gone");
      LodgedPositionsTest.awaitLodged(cluster, "b");

      restartBWith(cluster, "kept", "other");

      assertThat(healAndAccept(cluster).survivingSequence()).isEqualTo(hasKeptRun ? 1 : 0);
    }
  }

  /** The log is given the position that the same process had reached before it went back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orAProcessThatWasResumedFromASnapshotOfItsMemory(boolean restarts) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up().awaitBranches()) {
      cluster.write("b", "kept", 1);
      cluster.node("b").awaitReported();
      Map<String, Position> reached = Map.of("b", new Position(0, 5, 55, 5, 50));
      Map<String, Long> branch = Map.of("b", cluster.node("b").store().head().branch());
      cluster.isolate("b");
      cluster
          .node("a")
          .runLog()
          .orElseThrow()
          .submit(new Entry.ReportPositions(reached, null, null, branch));

      cluster.write("b", "other", 2);
      if (restarts) {
        cluster.stop("b");
        cluster.start("b");
      }

      assertThat(healAndAccept(cluster).survivingSequence()).isOne();
    }
  }

  @Test
  void orItsWritesReachTheLastLostNumber() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      diverge(cluster);
      cluster.write("b", "gone", 4);

      assertThat(healAndAccept(cluster).survivingSequence()).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, false",
    "0, 2, true",
    "1, 0, false",
    "1, 1, false",
    "1, 1, true",
    "1, 3, true"
  })
  void norDoThoseThatEmptiedVotersConfirmedBeforeTheirRestore(
      int inBackup, int writes, boolean restarts) throws Exception {
    // A witness would show the loss before the emptied voter had confirmed anything.
    try (TestCluster cluster =
        new TestCluster(folder, 2, 1).withWitnesses(0).up().awaitBranches()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      writeUnderEmptiedVoters(operator, inBackup, writes);
      if (restarts) {
        cluster.stop("a");
        cluster.up();
      }

      operator.restore("a");

      AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("a", "fire"));
      assertThat(loss.loggedSequence()).isEqualTo(3);
      assertThat(loss.survivingSequence()).isEqualTo(inBackup);
    }
  }

  @Test
  void norDoesAReportReplaceTheRestoredPositionWhileTheLossIsBeingNoted() throws Exception {
    AtomicBoolean slow = new AtomicBoolean();
    CompletableFuture<Boolean> noting = new CompletableFuture<>();
    CompletableFuture<Boolean> noted = new CompletableFuture<>();
    Disk disk =
        new Disk() {
          @Override
          public FileChannel open(Path file, OpenOption... options) throws IOException {
            if (slow.get()
                && file.endsWith("pending-check" + SealedFile.PENDING_SUFFIX)
                && noting.complete(true)) {
              noted.join();
            }
            return Disk.super.open(file, options);
          }
        };
    try (TestCluster cluster =
        new TestCluster(folder, 2, 1).withWitnesses(0).withDisk("a", disk).up().awaitBranches()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      writeUnderEmptiedVoters(operator, 1, 3);
      try {
        slow.set(true);
        operator.restore("a");
        await("a notes its loss", noting::isDone);
        RunLog log = cluster.node("a").runLog().orElseThrow();
        List<Route> calls = new CopyOnWriteArrayList<>();
        cluster.network.intercept(
            (caller, _, route) -> {
              if (caller.equals("a") && (route.equals(PositionReport.ROUTE) || !calls.isEmpty())) {
                calls.add(route);
              }
              return MemoryNetwork.Verdict.DELIVER;
            });
        cluster.write("a", "changed", 9);
        await(
            "its report is refused or logged",
            () ->
                calls.contains(NodeCalls.CHECK_IN.route())
                    || log.read(it -> it.position("a")).orElseThrow().sequence() > 3);
      } finally {
        noted.complete(true);
      }

      AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("a", "fire"));
      assertThat(loss.loggedSequence()).isEqualTo(3);
      assertThat(loss.survivingSequence()).isOne();
    }
  }

  @Test
  void aVoterThatHasWaitedLongForItsLogChecksInBeforeItIsReady() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withWitnesses(0).up()) {
      cluster.write("a", "kept", 1);
      AtomicBoolean late = new AtomicBoolean(true);
      cluster.tamper(transport -> withoutCheckIns(transport, late));
      new Operator(cluster, folder.resolve("voters.zip")).emptyDataDisks(List.of("a"));
      cluster.node("a").requireWritable();

      persistently(() -> cluster.control("a").found(FoundingKind.ANEW));

      assertThatThrownBy(() -> cluster.write("a", "changed", 2))
          .hasMessageContaining("has not yet checked");
      late.set(false);
      cluster.up();
    }
  }

  @Test
  void anAcceptedLossOutlastsARestoreOfBothTheOfficeAndTheVoters() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up().awaitBranches()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.save("b", 1);
      cluster.completeRun("a");
      operator.backUp("a");
      operator.save("b", 2);
      operator.loseRecords("a", "b");
      operator.save("b", 3);
      operator.backUpRecords("b");
      cluster.stop("b");
      cluster.wipe("b");
      operator.restoreRecords("b", cluster.parts("b").cluster(), Disk.REAL);
      operator.emptyDataDisks(List.of("a"));
      operator.restore("a");
      cluster.start("b");
      await("b has checked in", () -> !cluster.node("b").problem().orElse("").contains("not yet"));

      assertThat(cluster.node("a").runLog().orElseThrow().read(LogState::losses)).hasSize(1);
    }
  }

  @Test
  void oneThatBothHaveForgottenIsStatedAsOfUnknownSize() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up().awaitBranches()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.save("b", 1);
      cluster.completeRun("a");
      operator.backUp("a");
      operator.save("b", 2);
      operator.loseRecords("a", "b");
      assertThat(cluster.node("a").runLog().orElseThrow().read(LogState::losses))
          .allMatch(it -> it.reason().equals("Flood"));
      cluster.stop("b");
      // As after the restore of a backup from before cluster version 4.
      Files.delete(cluster.parts("b").data().resolve("accepted-losses"));
      Files.delete(cluster.parts("b").mirror().resolve("accepted-losses"));
      operator.emptyDataDisks(List.of("a"));
      operator.restore("a");
      cluster.start("b");

      String reason = persistently(() -> cluster.control("a").acceptLoss("b", "Again")).reason();

      assertThat(reason).startsWith("Its size is unknown").endsWith("Again");
    }
  }

  @Test
  void aClusterWithOneOfThemIsNew() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      Path old = copyOfBAfter(cluster, "kept", 1);
      filePair(cluster, "changed", 2);
      cluster.write("b", "last", 5);
      cluster.completeRun("a");

      startBCutOff(cluster, old);
      cluster.write("b", "changed", 2);
      healAndAccept(cluster);

      long run = cluster.completeRun("a").run();
      Result result =
          persistently(() -> cluster.node("a").openResult(OptionalLong.of(run))).result();
      assertThat(result.isFresh(result.records().withId("b", "changed").orElseThrow())).isTrue();
      assertThat(result.isFresh(result.records().withId("b", "kept").orElseThrow())).isFalse();
    }
  }

  @Test
  void allWritesSurviveOfAStoreThatHasReplacedThem() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      Path old = copyOfBAfter(cluster, "first", 1);
      Path newer = copyOfBAfter(cluster, "second", 2);
      filePair(cluster, "third", 3);
      cluster.completeRun("a");
      startBCutOff(cluster, old);
      cluster.write("b", "other", 4);
      cluster.network.heal();
      await("b finds out", () -> cluster.node("b").problem().orElse("").contains("before write 3"));

      cluster.stop("b");
      for (String part : List.of("data/store", "mirror")) {
        PathUtils.deleteDirectory(cluster.folder("b").resolve(part));
        PathUtils.copyDirectory(newer.resolve(part), cluster.folder("b").resolve(part));
      }
      cluster.start("b");

      assertThat(healAndAccept(cluster).survivingSequence()).isEqualTo(2);
    }
  }

  @Test
  void norDoThoseOfARecoveredDiskThatAnEarlierLossGaveUp() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 1).up().awaitBranches()) {
      Path old = copyOfBAfter(cluster, "first", 1);
      Path recovered = copyOfBAfter(cluster, "second", 2);
      cluster.completeRun("a");
      startBCutOff(cluster, old);
      healAndAccept(cluster);
      filePair(cluster, "second", 3);
      cluster.completeRun("a");

      startBCutOff(cluster, recovered);
      AcceptedLoss loss = healAndAccept(cluster);

      assertThat(loss.incarnation()).isEqualTo(2);
      assertThat(loss.survivingSequence()).isOne();
    }
  }

  @Test
  void aRequestToGiveUpIsABarePositionToAnEarlierRelease() {
    Position position = new Position(1, 7, 99, 5, 80);
    List<Branch> branches = List.of(new Branch(2, 1, 5, 55, 4));

    byte[] request =
        ControlCodec.encode(new NodeCalls.GiveUp(position, branches, List.of(position)));

    assertThat(ControlCodec.decode(request, Position.class)).isEqualTo(position);
    assertThat(ControlCodec.decode(ControlCodec.encode(position), NodeCalls.GiveUp.class))
        .isEqualTo(new NodeCalls.GiveUp(position, List.of(), List.of()));
  }

  /** The network's faults spare a node's calls to itself. */
  private static Transport withoutCheckIns(Transport real, AtomicBoolean fails) {
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              if (method.getName().equals("call")
                  && fails.get()
                  && arguments[1].equals(NodeCalls.CHECK_IN.route())) {
                throw new NearjoinException(ErrorCode.NOT_READY, "The check-in is late.");
              }
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** The voter a is backed up with three writes, loses its disks, and takes other writes. */
  private static void writeUnderEmptiedVoters(Operator operator, int inBackup, int writes)
      throws Exception {
    TestCluster cluster = operator.cluster();
    cluster.write("a", "kept", 1);
    operator.backUpRecords("a");
    cluster.write("a", "changed", 2);
    cluster.write("a", "gone", 3);
    cluster.completeRun("a");
    operator.backUp("a");
    cluster.stop("a");
    cluster.wipe("a");
    if (inBackup > 0) {
      operator.restoreRecords("a", cluster.parts("a").cluster(), Disk.REAL);
    }
    cluster.up().awaitBranches();
    for (int write = 0; write < writes; write++) {
      cluster.write("a", "changed", 4 + write);
      LodgedPositionsTest.awaitLodged(cluster, "a");
    }
  }

  /** Of three writes b keeps the first, and takes another second one. */
  private static void diverge(TestCluster cluster) throws Exception {
    Path old = copyOfBAfter(cluster, "kept", 1);
    filePair(cluster, "changed", 2);
    filePair(cluster, "gone", 3);
    cluster.completeRun("a");
    startBCutOff(cluster, old);
    cluster.write("b", "changed", 3);
  }

  private void moveBToNewDisks(TestCluster cluster) throws Exception {
    Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
    operator.backUpRecords("b");
    cluster.stop("b");
    cluster.wipe("b");
    operator.restoreRecords("b", cluster.parts("b").cluster(), Disk.REAL);
    cluster.start("b");
  }

  /** Its store then holds only these writes, and no branch. */
  private static void restartBWith(TestCluster cluster, String... ids) throws Exception {
    NodeContext parts = cluster.parts("b");
    cluster.stop("b");
    List<Path> copies = List.of(parts.storeFolder(), parts.mirror());
    for (Path copy : copies) {
      PathUtils.deleteDirectory(copy);
    }
    try (RecordStore store = RecordStore.open(Disk.REAL, parts.stamp(), copies)) {
      for (String id : ids) {
        store.write(
            List.of(Change.put(new ValidRecord(id, "{\"text\":\"deed\"}".getBytes(UTF_8)))));
      }
    }
    cluster.start("b");
  }

  private static void filePair(TestCluster cluster, String id, int deed) throws Exception {
    cluster.write("b", id, deed);
    cluster.write("c", id, deed);
  }

  private static Path copyOfBAfter(TestCluster cluster, String id, int deed) throws Exception {
    filePair(cluster, id, deed);
    cluster.stop("b");
    Path copy = cluster.copy("b");
    cluster.up();
    return copy;
  }

  private static void startBCutOff(TestCluster cluster, Path disks) throws Exception {
    cluster.stop("b");
    cluster.putBack("b", disks);
    cluster.isolate("b");
    cluster.start("b");
    cluster.control("b").trustThisVoter();
  }

  private static AcceptedLoss healAndAccept(TestCluster cluster) throws Exception {
    cluster.network.heal();
    AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("b", "snapshot"));
    await("b takes writes", cluster.node("b")::isReady);
    return loss;
  }
}
