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
import java.util.Optional;
import java.util.TreeMap;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.coordinator.PublicationNotice;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunDoubt;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.config.Protocol;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeCalls;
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
    await("the loss shows", () -> cluster.asksForOffices(HUB));
    long epoch = log().read(LogState::roster).epoch();
    await(
        "b knows of the restart",
        () -> cluster.node("b").peering().roster().get().epoch() == epoch);

    assertFails(ErrorCode.NOT_READY, "has gone back", () -> cluster.node("b").check(DRAFT));

    cluster.control(HUB).trustThisVoter();
    assertThat(persistently(() -> cluster.node("b").check(DRAFT)).run()).isEqualTo(first);
  }

  @Test
  void checksGoOnFromANewInterimResultWhileAnOfficeHasYetToConfirm() throws Exception {
    cluster.close();
    VOTERS.forEach(cluster::start);
    List.of("b", "c").forEach(cluster::start);

    long next = cluster.startRun(HUB, LONG);

    await(
        "a check is as of it",
        () -> persistently(() -> cluster.node("b").check(DRAFT)).run() == next);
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
            answersAreLate && route.equals(NodeCalls.SEEN_RUNS.route())
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);

    goBack(old);

    assertThat(cluster.awaitEnd(HUB, run).failure()).contains("office confirm");
    assertFails(ErrorCode.NOT_READY, "has gone back", cluster.control(HUB)::latestComplete);
  }

  @Test
  void aRestartBetweenTheNoticeAndThePublicationLosesNothing() throws Exception {
    long run = runThatOnlyBHearsOf();
    VOTERS.forEach(cluster::stop);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    VOTERS.forEach(cluster::start);

    assertThat(cluster.awaitEnd(HUB, run).state()).isEqualTo(RunReport.State.COMPLETE);
    assertThat(cluster.asksForOffices(HUB)).isFalse();
  }

  @Test
  @ExpectedToFail(bug = 2843)
  void norDoesARunThatOnlyWaitedForItsNoticeReplaceThePublishedOne() throws Exception {
    long run = runThatOnlyBHearsOf();
    Map<String, Path> old = snapshots(VOTERS);
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    cluster.awaitEnd(HUB, run);

    goBack(old);

    assertThat(cluster.awaitEnd(HUB, run).state()).isEqualTo(RunReport.State.FAILED);
  }

  @Test
  @ExpectedToFail(bug = 2845)
  void anOfficeThatMissedItsRetirementVouchesForNoRun() throws Exception {
    await(
        "a has heard of a run",
        () -> NodeCalls.SEEN_RUNS.ask(cluster.parts(HUB).transport(), "a", -1L, LONG).ranOn());
    Map<String, Path> old = snapshots(VOTERS);
    cluster.isolate("a");
    var _ = persistently(() -> cluster.control(HUB).retire("a"));
    cluster.completeRun(HUB);
    List.of("b", "c").forEach(cluster::stop);

    goBack(old);

    await("a has answered", () -> doubt().filter(RunDoubt::answered).isPresent());
    assertThat(log().read(LogState::whyNoLatestRun)).isPresent();
  }

  @Test
  void twoVotersThatGoBackBesideARunningOneAskTheOffices() throws Exception {
    goBack(loseARunWithoutTheThirdVoter());

    await("the loss shows", () -> log().read(LogState::whyNoLatestRun).isPresent());
    assertFails(ErrorCode.NOT_READY, "has gone back", cluster.control(HUB)::latestComplete);
  }

  @Test
  @ExpectedToFail(bug = 2844)
  void andNameNoLatestRunUntilOneAnswers() throws Exception {
    Map<String, Path> old = loseARunWithoutTheThirdVoter();
    List.of("a", "b", "c").forEach(cluster::stop);

    goBack(old);

    assertThat(log().readConfirmed(LogState::whyNoLatestRun)).isPresent();
  }

  @Test
  void twoVotersThatOnlyRestartNeedNoOffice() throws Exception {
    List.of("a", "b", "c").forEach(cluster::stop);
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

  private long runThatOnlyBHearsOf() throws Exception {
    cluster.network.intercept(
        (_, callee, route) ->
            route.equals(PublicationNotice.ROUTE) && List.of("a", "c").contains(callee)
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    long run = cluster.startRun(HUB, LONG);
    await(
        "it waits for a and c",
        () -> {
          Progress progress = cluster.control(HUB).status().progress();
          return progress != null
              && progress.phase().equals("publish")
              && progress.awaited().size() == 2;
        });
    return run;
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

  private Optional<RunDoubt> doubt() {
    return log().read(LogState::runDoubt);
  }

  private RunLog log() {
    return cluster.node(HUB).runLog().orElseThrow();
  }
}
