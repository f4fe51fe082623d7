package nearjoin.server.node.voter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Protocol;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voting hubs go back to before a run was published. The offices run on. */
@SideBySide
class LostRunsTest {
  private static final List<byte[]> DRAFT =
      List.of("{\"text\":\"lot1 road1 town1\"}".getBytes(UTF_8));
  private static final String HUB = "hub-0";
  private static final List<String> VOTERS = List.of(HUB, "hub-1", "hub-2");
  private static final List<String> TWO = VOTERS.subList(0, 2);
  private static final Duration LONG = Duration.ofMinutes(5);

  @TempDir Path folder;
  private TestCluster cluster;
  private Operator operator;
  private long first;

  @BeforeEach
  void completeARun() throws Exception {
    cluster = new TestCluster(folder, 3, 1).under(Protocol.SIGNATURES).withHubs(3, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    first = cluster.completeRun(HUB).run();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noCheckIsAsOfTheOlderRunUntilTheVoterIsTrusted() throws Exception {
    Map<String, Path> old = snapshots(VOTERS);
    cluster.completeRun(HUB);
    goBack(old);
    await("the loss shows", () -> cluster.hasLostChanges(HUB));
    long epoch = log().read(LogState::roster).epoch();
    await(
        "b knows of the restart",
        () -> cluster.node("b").peering().roster().get().epoch() == epoch);

    assertFails(ErrorCode.NOT_READY, "has gone back", () -> cluster.node("b").check(DRAFT));
    cluster.acceptLoss(HUB);
    assertThat(persistently(() -> cluster.node("b").check(DRAFT)).run()).isEqualTo(first);
  }

  @Test
  void officesFileButNoClientIsServedWhileARestartedWitnessHasYetToConfirm() throws Exception {
    cluster.close();
    VOTERS.forEach(cluster::start);
    List.of("b", "c").forEach(cluster::start);

    operator.save("b", 1);
    assertFails(ErrorCode.NOT_READY, "too few of", cluster.control(HUB)::settings);
    cluster.start("a");
    assertThat(persistently(() -> cluster.node("b").check(DRAFT)).run()).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedRunDoesNotReplaceThePublishedOne(boolean answersAreLate) throws Exception {
    cluster.stop("a");
    long run = cluster.startRun(HUB, LONG);
    await("it has begun", () -> log().read(it -> it.runs().underWay()));
    Map<String, Path> old = snapshots(VOTERS);
    cluster.start("a");
    assertThat(cluster.awaitEnd(HUB, run).state()).isEqualTo(RunReport.State.COMPLETE);
    cluster.network.intercept(
        (_, _, route) ->
            answersAreLate && route.equals(MarkCalls.SHOW.route())
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);

    goBack(old);

    assertFails(ErrorCode.NOT_READY, "trust this voter", cluster.control(HUB)::latestComplete);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    cluster.acceptLoss(HUB);
    assertThat(cluster.awaitEnd(HUB, run).failure()).contains("office confirm");
  }

  @Test
  void aRestartBeforeTheWitnessesHoldAPublicationLosesNothing() throws Exception {
    long run = runThatOnlyBHolds();
    assertFails(
        ErrorCode.NOT_READY, "waits for its witnesses", cluster.control(HUB)::latestComplete);
    VOTERS.forEach(cluster::stop);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    VOTERS.forEach(cluster::start);

    assertThat(cluster.awaitEnd(HUB, run).state()).isEqualTo(RunReport.State.COMPLETE);
    assertThat(cluster.asksForOffices(HUB)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesANewLeaderNeedMoreFromOfficesThatHaveLeft(boolean onTrust) throws Exception {
    long run = runThatOnlyBHolds();
    List.of("a", "c").forEach(cluster::stop);
    String leader = cluster.leader();
    cluster.stop(leader);
    cluster.start(leader);
    operator.awaitReady(VOTERS);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);

    if (onTrust) {
      cluster.control(leader).trustThisVoter();
    } else {
      cluster.start("c");
    }

    assertThat(cluster.awaitEnd(HUB, run).state()).isEqualTo(RunReport.State.COMPLETE);
  }

  @Test
  void votersThatGoBackToDuringAPublicationKeepItAndShowWhatFollowed() throws Exception {
    long run = runThatOnlyBHolds();
    Map<String, Path> old = snapshots(VOTERS);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    RunReport published = cluster.awaitEnd(HUB, run);
    persistently(() -> cluster.control(HUB).revoke("abc"));

    goBack(old);

    cluster.acceptLoss(HUB);
    assertThat(cluster.awaitEnd(HUB, run)).isEqualTo(published);
  }

  @Test
  void anOfficeThatMissedItsRetirementVouchesForNoRun() throws Exception {
    operator.awaitLogWitnesses(HUB, List.of("a", "b", "c"));
    Map<String, Path> old = snapshots(VOTERS);
    cluster.isolate("a");
    var _ = persistently(() -> cluster.control(HUB).retire("a"));
    cluster.completeRun(HUB);
    List.of("b", "c").forEach(cluster::stop);

    goBack(old);

    assertFails(ErrorCode.NOT_READY, "too few of", cluster.control(HUB)::latestComplete);
    cluster.start("b");
    await("the loss shows", () -> cluster.hasLostChanges(HUB));
  }

  @Test
  void twoVotersThatGoBackBesideARunningOneAskTheOffices() throws Exception {
    goBack(loseARunWithoutTheThirdVoter());

    await("the loss shows", () -> cluster.hasLostChanges(HUB));
    assertFails(ErrorCode.NOT_READY, "has gone back", cluster.control(HUB)::latestComplete);
  }

  @Test
  void andNameNoLatestRunUntilOneAnswers() throws Exception {
    Map<String, Path> old = loseARunWithoutTheThirdVoter();
    List.of("a", "b", "c").forEach(cluster::stop);

    goBack(old);

    for (String voter : VOTERS) {
      assertFails(ErrorCode.NOT_READY, "too few of", cluster.control(voter)::latestComplete);
    }
  }

  @Test
  void twoVotersThatOnlyRestartNeedOnlyMostWitnesses() throws Exception {
    operator.awaitLogWitnesses(HUB, List.of("a", "b", "c"));
    cluster.stop("a");
    TWO.forEach(cluster::stop);
    TWO.forEach(cluster::start);
    operator.awaitReady(VOTERS);

    assertThat(persistently(cluster.control(HUB)::latestComplete).orElseThrow().run())
        .isEqualTo(first);
    assertThat(cluster.asksForOffices(HUB)).isFalse();
  }

  private Map<String, Path> loseARunWithoutTheThirdVoter() throws Exception {
    Map<String, Path> old = snapshots(TWO);
    cluster.isolate(VOTERS.getLast());
    cluster.completeRun(HUB);
    return old;
  }

  private long runThatOnlyBHolds() throws Exception {
    operator.awaitLogWitnesses(HUB, List.of("a", "b", "c"));
    AtomicBoolean isLogged = new AtomicBoolean();
    cluster.network.intercept(
        (caller, callee, route) ->
            route.equals(MarkCalls.HOLD)
                    && List.of("a", "c").contains(callee)
                    && (isLogged.get() || hasSecondRun(caller, isLogged))
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    long run = cluster.startRun(HUB, LONG);
    await("it is logged", () -> log().read(it -> it.runs().report(run).finished()));
    return run;
  }

  private boolean hasSecondRun(String leader, AtomicBoolean isLogged) {
    if (cluster.node(leader).runLog().orElseThrow().read(it -> it.runs().latestCompleteNumber())
        > first) {
      isLogged.set(true);
    }
    return isLogged.get();
  }

  /** One at a time, so that the roster keeps its epoch. */
  private Map<String, Path> snapshots(List<String> voters) throws Exception {
    Map<String, Path> disks = new TreeMap<>();
    for (String voter : voters) {
      disks.put(voter, operator.snapshot(voter));
    }
    return disks;
  }

  private void goBack(Map<String, Path> disks) throws Exception {
    disks.keySet().forEach(cluster::stop);
    for (String voter : disks.keySet()) {
      cluster.putBack(voter, disks.get(voter));
    }
    cluster.network.heal();
    disks.keySet().forEach(cluster::start);
    operator.awaitReady(VOTERS);
  }

  private RunLog log() {
    return cluster.node(HUB).runLog().orElseThrow();
  }
}
