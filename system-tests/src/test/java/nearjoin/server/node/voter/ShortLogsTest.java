package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.ratis.LastCommit;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.ClusterCopies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters whose logs lack what they acknowledged serve nothing until an operator trusts them. */
@SideBySide
class ShortLogsTest {
  private static final List<String> THREE = List.of("a", "b", "c");

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaggingVoterDoesNotGoOnBesideTwoEmptyOrOldDataDisks(boolean empty) throws Exception {
    up(3, 3);
    Map<String, Path> old = Map.of("b", operator.snapshot("b"), "c", operator.snapshot("c"));
    cluster.stop("a");
    changeSettings("b");
    cluster.close();
    for (String voter : old.keySet()) {
      Folders.delete(cluster.parts(voter).data());
      if (!empty) {
        Files.move(old.get(voter).resolve("data"), cluster.parts(voter).data());
      }
    }
    THREE.forEach(cluster::start);

    assertServeOnlyIfTrusted(THREE, empty ? "most voters have lost" : "acknowledged as the leader");
  }

  @Test
  void anOnlyVoterWhoseLogIsShortStaysClosedAcrossRestarts() throws Exception {
    up(2, 1);
    Path old = operator.snapshot("a");
    changeSettings("a");
    cluster.stop("a");
    Folders.delete(cluster.parts("a").runLogFolder());
    Files.move(old.resolve("data/run-log"), cluster.parts("a").runLogFolder());
    cluster.start("a");
    operator.awaitProblem("a", "had acknowledged");
    cluster.stop("a");
    cluster.start("a");

    assertServeOnlyIfTrusted(List.of("a"), "had acknowledged");
  }

  @Test
  void anOnlyVoterThatStartsAloneWaitsForMostMembers() throws Exception {
    up(4, 1);
    cluster.close();
    cluster.start("a");
    cluster.start("b");

    assertServeOnlyIfTrusted(List.of("a"), "most members have not answered");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void votersWhoseMirrorsWentBackTooServeNoOldRun(int voters, boolean runs) throws Exception {
    long first = loseARun(voters);
    cluster.up();
    assertNoLatestRun("has gone back");
    cluster.close();
    cluster.up();
    assertNoLatestRun("has gone back");

    cluster.acceptLoss("a");
    if (runs) {
      cluster.confirmOfficesOnceAsked("a");
    }
    long latest = !runs ? first : operator.runAtMostTwice("a").run();
    assertThat(latestRun()).isEqualTo(latest);
    cluster.close();
    cluster.up();
    assertThat(latestRun()).isEqualTo(latest);
  }

  @Test
  void norIfTheOnlyOfficeThatAnswersWentBackWithThem() throws Exception {
    up(3, 1);
    cluster.completeRun("a");
    cluster.close();
    Map<String, Path> old = Map.of("a", cluster.copy("a"), "b", cluster.copy("b"));
    cluster.up().completeRun("a");
    cluster.close();
    for (String node : old.keySet()) {
      cluster.putBack(node, old.get(node));
      cluster.start(node);
    }
    operator.awaitReady(List.of("a", "b"));

    assertThatThrownBy(cluster.control("a")::latestComplete).isInstanceOf(NearjoinException.class);
  }

  @Test
  void norIfTheirDisksAreFromDuringTheLostRun() throws Exception {
    up(3, 1);
    cluster.completeRun("a");
    cluster.stop("c");
    long lost = cluster.startRun("a", Duration.ofMinutes(5));
    Path old = operator.snapshot("a");
    cluster.start("c");
    await("it is published", () -> cluster.awaitEnd("a", lost).state() == RunReport.State.COMPLETE);
    cluster.close();
    cluster.putBack("a", old);
    List.of("a", "b").forEach(cluster::start);
    operator.awaitReady(List.of("a", "b"));

    assertThatThrownBy(cluster.control("a")::latestComplete).isInstanceOf(NearjoinException.class);
  }

  @Test
  void norIfEveryOfficeVotesAndOnlyTheirLogsWentBack() throws Exception {
    up(3, 3);
    cluster.completeRun("a");
    cluster.close();
    Map<String, Path> old = new TreeMap<>();
    for (String voter : THREE) {
      old.put(voter, cluster.copy(voter));
    }
    cluster.up().completeRun("a");
    operator.awaitMarkAt("a", "b");
    cluster.close();
    for (String voter : THREE) {
      Folders.delete(cluster.parts(voter).runLogFolder());
      Files.move(old.get(voter).resolve("data/run-log"), cluster.parts(voter).runLogFolder());
      Files.deleteIfExists(cluster.parts(voter).mirror().resolve(LastCommit.FILE_NAME));
    }
    cluster.up();

    assertFails(ErrorCode.NOT_READY, "", cluster.control("a")::latestComplete);
    assertNoLatestRun("has gone back");
  }

  @Test
  void officesThatRanOnVouchForTheLatestRunWhileAnotherIsAway() throws Exception {
    up(4, 1);
    long latest = cluster.completeRun("a").run();
    operator.awaitLogWitnesses("a", List.of("b", "c", "d"));
    cluster.stop("c");

    operator.snapshot("a");

    assertThat(latestRun()).isEqualTo(latest);
  }

  @Test
  void aRunThatTooFewOfficesHaveHeardOfIsNotPublished() throws Exception {
    up(4, 1);
    operator.awaitLogWitnesses("a", List.of("b", "c", "d"));
    Set<String> deaf = new ConcurrentSkipListSet<>(Set.of("c", "d"));
    cluster.network.intercept(
        (_, callee, route) ->
            route.equals(MarkCalls.HOLD) && deaf.contains(callee)
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    await(
        "status names them",
        () -> cluster.control("a").status().toString().contains("such as c, d"));
    assertThat(persistently(cluster.control("a")::latestComplete)).isEmpty();
    deaf.remove("c");

    assertThat(cluster.awaitEnd("a", run).state()).isEqualTo(RunReport.State.COMPLETE);
  }

  @Test
  void anOfficeWithAFailedMirrorStillHearsOfARun() throws Exception {
    up(5, 3);
    cluster.network.intercept(
        (_, callee, route) ->
            route.equals(MarkCalls.HOLD) && callee.equals("e")
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    operator.awaitLogWitnesses("a", List.of("d", "e"));
    Path unwritable = cluster.parts("d").mirror().resolve(ClusterCopies.LOG_MARKS);
    Files.delete(unwritable);
    Files.createDirectories(unwritable.resolve("in the way"));

    long run = cluster.startRun("a", Duration.ofSeconds(30));

    assertThat(cluster.awaitEnd("a", run).state()).isEqualTo(RunReport.State.COMPLETE);
  }

  @Test
  void anOnlyVoterThatGaveWayOnTrustServesNothingBesideMembersThatMissedIt() throws Exception {
    up(3, 1);
    Path old = operator.snapshot("a");
    cluster.stop("c");
    operator.handOverOnTrust("a", "b");
    cluster.close();
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.start("c");
    cluster.start("a");

    operator.awaitReady(List.of("a"));
    assertFails(ErrorCode.NOT_READY, "too few of", cluster.control("a")::settings);
  }

  @Test
  void norWhileNoOtherOfficeAnswers() throws Exception {
    loseARun(3);
    THREE.forEach(cluster::start);
    assertNoLatestRun("too few of the run log's witnesses");

    cluster.start("d");
    assertNoLatestRun("has gone back");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOnlyVoterGivesWayOnlyIfTooFewMembersMissThatToVouchForItsOldMachine(boolean trusted)
      throws Exception {
    up(3, 1);
    Path old = operator.snapshot("a");
    cluster.stop("c");
    operator.backUp("a");
    operator.emptyDataDisks(List.of("a"));
    assertFails(
        ErrorCode.NOT_READY,
        "An old copy of a",
        () -> cluster.control("a").found(FoundingKind.RESTORE, "b"));
    if (trusted) {
      cluster.control("a").trustThisVoter();
    } else {
      cluster.start("c");
    }
    operator.restoreInto("a", "b");
    if (trusted) {
      cluster.start("c");
    }
    operator.awaitSettled("b", List.of("c"));
    cluster.close();
    cluster.putBack("a", old);
    Folders.delete(cluster.keyFolder("a"));
    cluster.start("c");
    cluster.start("a");

    operator.awaitProblem("a", "the voters are now b");
    assertThatThrownBy(cluster.control("a")::settings).isInstanceOf(NearjoinException.class);
  }

  @Test
  @ExpectedToFail(bug = 2025)
  void aVoterThatRestartsBesideADeadOneMakesAQuorum() throws Exception {
    up(3, 3);
    cluster.stop("c");
    cluster.stop("b");
    cluster.start("b");

    await(
        "b has decided",
        () -> cluster.node("b").problem().map(it -> it.contains("trust")).orElse(true));
    assertThat(cluster.node("b").problem()).isEmpty();
  }

  private void up(int offices, int voters) throws Exception {
    cluster = new TestCluster(folder, offices, voters).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
  }

  /** Leaves all nodes stopped, and returns the run before the lost one. */
  private long loseARun(int voters) throws Exception {
    up(voters + 1, voters);
    long first = cluster.completeRun("a").run();
    cluster.close();
    Map<String, Path> old = new TreeMap<>();
    for (String voter : THREE.subList(0, voters)) {
      old.put(voter, cluster.copy(voter));
    }
    cluster.up().completeRun("a");
    cluster.close();
    for (String voter : old.keySet()) {
      cluster.putBack(voter, old.get(voter));
    }
    return first;
  }

  private long latestRun() throws Exception {
    return persistently(cluster.control("a")::latestComplete).orElseThrow().run();
  }

  private void assertNoLatestRun(String why) throws Exception {
    await("status says why", () -> cluster.control("a").status().toString().contains(why));
    assertThatThrownBy(cluster.control("a")::latestComplete).isInstanceOf(NearjoinException.class);
    assertThatThrownBy(() -> cluster.node("a").openResult(OptionalLong.empty()))
        .isInstanceOf(NearjoinException.class);
  }

  private void changeSettings(String via) throws Exception {
    persistently(() -> cluster.control(via).changeSettings(it -> it.withWitnesses(0)));
  }

  private void assertServeOnlyIfTrusted(List<String> voters, String problem) throws Exception {
    operator.awaitProblem("a", problem);
    assertFails(ErrorCode.NOT_READY, "", cluster.control("a")::settings);

    operator.trust(voters);
    assertThat(persistently(cluster.control("a")::settings).witnesses()).isNull();
    cluster.close();
    cluster.up();
  }
}
