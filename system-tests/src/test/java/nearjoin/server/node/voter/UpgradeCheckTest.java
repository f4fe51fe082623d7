package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static nearjoin.server.node.voter.UpgradingCluster.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.error.ErrorCode;
import nearjoin.issues.ExpectedToFail;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All voters start on logs from before cluster version 5. */
@SideBySide
class UpgradeCheckTest {

  @TempDir Path folder;
  private TestCluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 7})
  void aClusterServesIfItsUpgradeEndsBeforeTheCheck(int offices) throws Exception {
    cluster = UpgradingCluster.up(folder, offices);
    Set<String> members = log("a").read(LogState::roster).members().keySet();
    cluster.close();

    endUpgradeBeforeTheCheck(List.copyOf(members));

    keepRuns(9);
    for (String voter : VOTERS) {
      assertThat(persistently(cluster.control(voter)::settings).keepRuns()).isEqualTo(9);
    }
  }

  @Test
  void butNotIfAnEarlierEndWasLost() throws Exception {
    cluster = UpgradingCluster.up(folder, 5);
    Operator operator = new Operator(cluster, folder);
    Map<String, Path> old = new TreeMap<>();
    for (String voter : VOTERS) {
      old.put(voter, operator.snapshot(voter));
    }
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
    await("the upgrade is held", () -> !operator.logWitnesses("a").isEmpty());
    keepRuns(9);
    VOTERS.forEach(cluster::stop);
    cluster.stop("hub-0");
    for (String voter : VOTERS) {
      cluster.putBack(voter, old.get(voter));
    }

    endUpgradeBeforeTheCheck(List.of("a", "b", "c", "hub-0"));

    for (String voter : VOTERS) {
      await("the loss shows", () -> log(voter).whyUnwitnessed().orElse("").contains("gone back"));
      assertFails(ErrorCode.NOT_READY, "gone back", cluster.control(voter)::settings);
    }
    cluster.control("a").trustThisVoter();
    keepRuns(8);
    for (String voter : VOTERS) {
      assertThat(persistently(cluster.control(voter)::settings).keepRuns()).isEqualTo(8);
    }
  }

  @Test
  @ExpectedToFail(bug = 3895)
  void oneOfTwoMembersThatHasRunOnIsEnough() throws Exception {
    cluster = UpgradingCluster.up(folder, 4);
    cluster.stop("hub-0");

    VOTERS.forEach(cluster::stop);
    VOTERS.forEach(cluster::start);
    await(
        "it has caught up",
        () -> cluster.node("a").runLog().filter(it -> it.obstacle().isEmpty()).isPresent());

    assertThatCode(cluster.control("a")::settings).doesNotThrowAnyException();
  }

  private void endUpgradeBeforeTheCheck(List<String> starting) throws Exception {
    cluster.network.intercept(
        (_, _, route) ->
            route.equals(MarkCalls.SHOW.route()) ? Verdict.LOSE_REQUEST : Verdict.DELIVER);
    starting.forEach(cluster::start);
    for (String voter : VOTERS) {
      await(
          "the upgrade has ended",
          () -> cluster.node(voter).runLog().flatMap(it -> it.read(LogState::history)).isPresent());
    }
    cluster.network.intercept((_, _, _) -> Verdict.DELIVER);
  }

  private void keepRuns(int count) throws Exception {
    persistently(
        () ->
            cluster
                .control("a")
                .changeSettings(
                    it ->
                        new Settings(
                            it.match(), it.nightly(), count, it.deadlineSeconds(), it.protocol())));
  }

  private RunLog log(String voter) {
    return cluster.node(voter).runLog().orElseThrow();
  }
}
