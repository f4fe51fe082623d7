package nearjoin.server.node.office;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Panels;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.witness.Evidence;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.cluster.witness.Testimony;
import nearjoin.cluster.witness.WitnessReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.DuplicateGuard;
import nearjoin.server.node.voter.PositionReport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters a, b and c are the witnesses of d. */
@SideBySide
class WitnessesTest {
  @TempDir Path folder;

  @Test
  void aWriteNeedsNeitherTheRunLogNorAnyOneNode() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      cluster.network.intercept(
          (_, _, route) ->
              route.phase().equals("run-log") ? Verdict.LOSE_REQUEST : Verdict.DELIVER);
      int deed = 0;
      for (String away : List.of("a", "b", "c", "d")) {
        cluster.network.pause(away);
        for (String office : List.of("a", "b", "c", "d")) {
          if (!office.equals(away)) {
            save(cluster, office, ++deed);
          }
        }
        cluster.network.resume(away);
      }
      assertThat(cluster.node("d").store().position().sequence()).isEqualTo(3);
    }
  }

  @Test
  void oneWitnessOfThreeIsNotEnough() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      cluster.network.partition(List.of("d"), List.of("b", "c"));
      cluster.write("d", "1", 1);

      assertFails(ErrorCode.NOT_READY, "no answer from b, c", cluster.node("d")::awaitReported);
    }
  }

  @Test
  void aWitnessThatWentBackWithItsOfficeDoesNotOutvoteTheOneThatKnows() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      Path oldOffice = copyOf(cluster, "d");
      Path oldWitness = copyOf(cluster, "a");
      await("a has caught up", () -> fellowsHeardBy(cluster, "a").size() == 3);
      await("c has caught up", () -> fellowsHeardBy(cluster, "c").size() == 3);
      cluster.network.intercept(
          (caller, callee, route) ->
              (callee.equals("b") && route.equals(Testimony.CALL.route()))
                      || (caller.equals("d")
                          && route.equals(WitnessReport.ROUTE)
                          && callee.equals("c"))
                  ? Verdict.LOSE_REQUEST
                  : Verdict.DELIVER);
      save(cluster, "d", 1);
      cluster.network.intercept(
          (caller, callee, route) ->
              (callee.equals("b") && route.equals(Testimony.CALL.route()))
                      || (caller.equals("d") && route.equals(WitnessReport.ROUTE))
                  ? Verdict.LOSE_REQUEST
                  : Verdict.DELIVER);
      // Together, or the office would tell the witness its position again.
      cluster.stop("d");
      putBack(cluster, "a", oldWitness);
      cluster.putBack("d", oldOffice);
      cluster.up();

      assertThat(evidenceAbout(cluster, "d").positions()).isEmpty();
      assertThat(evidenceAbout(cluster, "d").weight()).isNotEqualTo(Evidence.Weight.COMPLETE);
      assertThat(shortRun(cluster).state()).isEqualTo(RunReport.State.FAILED);

      // Once it has caught up, it speaks for the other.
      cluster.network.intercept(
          (caller, callee, route) ->
              !caller.equals("a") && callee.equals("b") && route.equals(Testimony.CALL.route())
                  ? Verdict.LOSE_REQUEST
                  : Verdict.DELIVER);
      await("a tells", () -> !evidenceAbout(cluster, "d").positions().isEmpty());
      awaitLoss(cluster, "before write 1");
    }
  }

  @Test
  void oneAbsentWitnessHoldsUpNoRun() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      save(cluster, "d", 1);
      save(cluster, "a", 1);
      for (String witness : List.of("a", "b", "d")) {
        await(witness + " has caught up", () -> fellowsHeardBy(cluster, witness).size() == 3);
      }
      cluster.network.intercept(
          (_, callee, route) ->
              callee.equals("c") && route.phase().equals("positions")
                  ? Verdict.LOSE_REQUEST
                  : Verdict.DELIVER);

      assertThat(cluster.completeRun("a").facts().pairs()).isOne();
    }
  }

  @Test
  void aProcessThatResumesFromASnapshotOverwritesNothing() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      Path old = copyOf(cluster, "d");
      save(cluster, "d", 1);
      save(cluster, "d", 2);
      // Such a process has no check-in ahead of it, so here that hears no witness.
      cluster.network.intercept(
          (_, _, route) ->
              route.equals(Testimony.CALL.route()) ? Verdict.LOSE_REQUEST : Verdict.DELIVER);
      putBack(cluster, "d", old);
      cluster.up();

      cluster.write("d", "other", 3);
      assertFails(ErrorCode.RECORDS_LOST, "write 2", cluster.node("d")::awaitReported);

      cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
      AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("d", "snapshot"));
      assertThat(loss.survivingSequence()).isZero();
      assertThat(loss.loggedSequence()).isEqualTo(2);
      save(cluster, "d", 4);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerWitnessesAreAskedUntilTheOfficeHasLoggedItsPosition(boolean logs) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      Path old = copyOf(cluster, "d");
      save(cluster, "d", 1);
      if (!logs) {
        cluster.isolate("d");
      }
      setWitnesses(cluster, 0);
      if (logs) {
        await("d has released them", () -> panelsOf(cluster, "d").former().isEmpty());
      }
      putBack(cluster, "d", old);
      cluster.network.heal();

      awaitLoss(cluster, "before write 1");
      assertThat(shortRun(cluster).state()).isEqualTo(RunReport.State.FAILED);
    }
  }

  @Test
  void aLostWitnessIsReplacedWithItsSeatAsAVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      Path old = copyOf(cluster, "d");
      save(cluster, "d", 1);
      cluster.stop("c");
      new Operator(cluster, folder.resolve("voters.zip")).replace("a", "c", "e");
      persistently(() -> cluster.control("a").retire("c"));
      await("d has released the former", () -> panelsOf(cluster, "d").former().isEmpty());
      assertThat(panelsOf(cluster, "d").current().named()).containsOnly("a", "b", "e");

      cluster.network.partition(List.of("d"), List.of("b"));
      save(cluster, "d", 2);
      cluster.network.heal();
      cluster.completeRun("a");
      putBack(cluster, "d", old);
      awaitLoss(cluster, "before write 2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOfficeThatIsAwayWhileItsWitnessesLeaveOneAfterTheOtherIsStillChecked(boolean retired)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 6, 3).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      Path old = copyOf(cluster, "d");
      cluster.network.partition(List.of("d"), List.of("a"));
      save(cluster, "d", 1);
      cluster.stop("d");
      cluster.network.heal();
      operator.replace("a", "b", "e");
      operator.replace("a", "c", "f");
      for (String former : List.of("b", "c")) {
        if (retired) {
          persistently(() -> cluster.control("a").retire(former));
        }
        cluster.stop(former);
      }
      // Whatever the new witnesses have fetched, they lose it.
      for (String witness : List.of("a", "e", "f")) {
        cluster.stop(witness);
        Files.deleteIfExists(cluster.parts(witness).witnessFile());
      }
      List.of("a", "e", "f").forEach(cluster::start);

      cluster.putBack("d", old);
      cluster.start("d");
      awaitLoss(cluster, "before write 1");
    }
  }

  @Test
  void aBackupOfTheVotersHasWhatTheWitnessesHeld() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      Path old = copyOf(cluster, "d");
      save(cluster, "d", 1);
      operator.backUp("a");
      cluster.stop("d");
      operator.emptyDataDisks(List.of("a", "b", "c"));
      operator.restore("a");
      cluster.putBack("d", old);
      cluster.start("d");

      awaitLoss(cluster, "before write 1");
    }
  }

  @Test
  void aRetiredOfficeCannotReturnWithFewerRecords() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      var member = persistently(() -> cluster.control("a").members()).getLast();
      Path old = copyOf(cluster, "d");
      save(cluster, "d", 1);
      persistently(() -> cluster.control("a").retire("d"));
      putBack(cluster, "d", old);
      persistently(
          () -> {
            cluster.control("a").putMember(member);
            return null;
          });

      awaitLoss(cluster, "before write 1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfItWroteAsItRetiredAndItsWitnessesAreGone(boolean restored) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 6, 3).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      var member = cluster.node("a").peering().roster().get().member("d");
      Path old = copyOf(cluster, "d");
      cluster.network.partition(List.of("d"), List.of("a"));
      save(cluster, "d", 1);
      cluster.stop("d");
      cluster.network.heal();
      // The entry alone, as if the witnesses had been read just before the write.
      cluster.node("a").runLog().orElseThrow().submit(new Entry.Retire("d", 1));
      List<String> voters = List.of("a", "b", "c");
      if (restored) {
        operator.backUp("a");
      } else {
        operator.replace("a", "b", "e");
        operator.replace("a", "c", "f");
        voters = List.of("a", "e", "f");
      }
      cluster.close();
      for (String witness : List.of("a", "b", "c", "e", "f")) {
        Files.deleteIfExists(cluster.parts(witness).witnessFile());
      }
      voters.forEach(cluster::start);
      if (restored) {
        List.of("e", "f").forEach(cluster::start);
        operator.emptyDataDisks(voters);
        operator.restore("a");
      } else {
        cluster.doWithoutLogWitnesses("a");
      }

      cluster.putBack("d", old);
      persistently(
          () -> {
            cluster.control("a").putMember(member);
            return null;
          });
      cluster.start("d");
      if (!restored) {
        cluster.start("b");
      }
      awaitLoss(cluster, "before write 1");
    }
  }

  @Test
  void withoutWitnessesAnOfficeWritesWhileCutOffAndLogsItsPositionLater() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).withWitnesses(0).up()) {
      assertThat(cluster.control("a").status().witnesses().promise()).contains("No other node");
      cluster.isolate("d");
      cluster.stop("d");
      cluster.start("d");
      cluster.write("d", "1", 1);
      cluster.node("d").awaitReported();
      assertThat(cluster.node("d").lackOfWitnesses()).isEmpty();

      cluster.network.heal();
      LodgedPositionsTest.awaitLodged(cluster, "d");

      Set<String> told = ConcurrentHashMap.newKeySet();
      cluster.network.intercept(
          (caller, callee, route) -> {
            if (caller.equals("d") && route.equals(WitnessReport.ROUTE)) {
              told.add(callee);
            }
            return Verdict.DELIVER;
          });
      setWitnesses(cluster, null);
      await("its earlier write is witnessed too", () -> told.size() >= 2);
    }
  }

  @Test
  void anOfficeWithWitnessesLogsNothingAndIsSilentWhileIdle() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 4, 3).up()) {
      save(cluster, "d", 1);
      List<Integer> routes = new ArrayList<>();
      cluster.network.intercept(
          (_, _, route) -> {
            if (route.equals(PositionReport.ROUTE) || route.equals(WitnessReport.ROUTE)) {
              synchronized (routes) {
                routes.add(route.id());
              }
            }
            return Verdict.DELIVER;
          });
      Thread.sleep(TestCluster.TIMING.patience().multipliedBy(2));
      assertThat(routes).isEmpty();

      save(cluster, "d", 2);
      synchronized (routes) {
        assertThat(routes).containsOnly(WitnessReport.ROUTE.id());
      }
    }
  }

  @Test
  void aSmallClusterStatesItsWeakerPromiseAndRefusesMoreWitnessesThanItHas() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      assertThat(cluster.control("a").status().witnesses().promise())
          .contains("One other node", "four members");
      assertFails(ErrorCode.BAD_INPUT, "found 3", () -> setWitnesses(cluster, 3));

      cluster.stop("c");
      save(cluster, "a", 1);
      save(cluster, "b", 1);
    }
  }

  @Test
  void aNodeOnAReleaseThatTheClusterHasLeftIsToldThatItIsNoMember() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      NodeCalls.Hello old =
          new NodeCalls.Hello(1, new Release("0.5.0", Release.SECOND_VERSION), 1L, null);

      assertThat(
              persistently(
                      () ->
                          NodeCalls.CHECK_IN.ask(
                              cluster.parts("b").transport(), "a", old, Duration.ofMinutes(1)))
                  .member())
          .isFalse();
    }
  }

  @Test
  void aProcessThatReachesTheVotersWritesOnlyOnceOneHasFoundItAtItsAddress() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.stop("b");
      cluster.network.intercept(
          (_, _, route) ->
              route.equals(DuplicateGuard.OBSERVE.route())
                  ? Verdict.LOSE_REQUEST
                  : Verdict.DELIVER);
      cluster.start("b");

      await(
          "b waits",
          () -> cluster.node("b").problem().orElse("").contains("reached at its address"));
      assertFails(ErrorCode.NOT_READY, "reached at its address", () -> cluster.write("b", "1", 1));

      cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
      save(cluster, "b", 1);
    }
  }

  static void save(TestCluster cluster, String office, int deed) throws Exception {
    new Operator(cluster, cluster.folder("voters.zip")).save(office, deed);
  }

  private static Path copyOf(TestCluster cluster, String node) throws Exception {
    cluster.stop(node);
    Path copy = cluster.copy(node);
    cluster.up();
    return copy;
  }

  private static void putBack(TestCluster cluster, String node, Path disks) throws Exception {
    cluster.stop(node);
    cluster.putBack(node, disks);
    cluster.start(node);
  }

  private static void awaitLoss(TestCluster cluster, String finding) throws Exception {
    await("d finds its loss", () -> cluster.node("d").problem().orElse("").contains(finding));
  }

  private static RunReport shortRun(TestCluster cluster) throws Exception {
    return cluster.awaitEnd("a", cluster.startRun("a", Duration.ofSeconds(2)));
  }

  private static void setWitnesses(TestCluster cluster, @Nullable Integer needed) throws Exception {
    persistently(() -> cluster.control("a").changeSettings(old -> old.withWitnesses(needed)));
  }

  private static Panels panelsOf(TestCluster cluster, String office) {
    return cluster.node("a").runLog().orElseThrow().read(state -> state.panelsOf(office));
  }

  private static Evidence evidenceAbout(TestCluster cluster, String office) throws Exception {
    NodeContext asker = cluster.parts(office);
    return Inquiry.byOffice(asker.transport(), asker.timing(), panelsOf(cluster, office), null)
        .about(office);
  }

  private static Set<String> fellowsHeardBy(TestCluster cluster, String witness) throws Exception {
    NodeContext asker = cluster.parts(witness);
    Testimony.Question question = new Testimony.Question(List.of(), false);
    return Testimony.CALL
        .ask(asker.transport(), witness, question, Duration.ofMinutes(1))
        .caughtUpFrom();
  }
}
