package nearjoin.server.node.voter;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.coordinator.PublicationNotice;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.node.Operator;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until every member can hold marks, the offices hear of each run, as release 0.6.0 has it. */
@SideBySide
class NoticesDuringUpgradeTest {

  @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void beginAnUpgrade() throws Exception {
    cluster = UpgradingCluster.up(folder, 5);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunWaitsForHalfOfThemOrForTrust(boolean onTrust) throws Exception {
    Set<String> deaf = new ConcurrentSkipListSet<>(Set.of("d", "e"));
    UpgradingCluster.lose(
        cluster, (callee, route) -> route.equals(PublicationNotice.ROUTE) && deaf.contains(callee));
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    awaitTheWaitForBoth();

    if (onTrust) {
      cluster.control("a").trustThisVoter();
    } else {
      deaf.remove("d");
    }

    assertThat(cluster.awaitEnd("a", run).state()).isEqualTo(RunReport.State.COMPLETE);
  }

  @Test
  void butNotForTrustThatCameBeforeTheirCutoffs() throws Exception {
    UpgradingCluster.lose(
        cluster, (callee, route) -> route.equals(PublicationNotice.ROUTE) && "de".contains(callee));
    cluster.stop("e");
    long run = cluster.startRun("a", Duration.ofMinutes(5));
    RunLog log = cluster.node("a").runLog().orElseThrow();
    await("the others' cutoffs", () -> log.read(it -> it.runs().report(run)).cutoffs().size() == 4);
    log.submit(new Entry.AcceptLostRuns());

    cluster.start("e");

    awaitTheWaitForBoth();
  }

  private void awaitTheWaitForBoth() throws Exception {
    await(
        "it waits for them",
        () -> {
          Progress progress = cluster.control("a").status().progress();
          return progress != null
              && progress.phase().equals("publish")
              && progress.awaited().size() == 2;
        });
    assertThat(persistently(cluster.control("a")::latestComplete)).isEmpty();
  }

  @Test
  void votersThatGoBackNameNoOlderRunUntilTheyAreTrusted() throws Exception {
    Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
    long first = cluster.completeRun("a").run();
    Map<String, Path> old = new TreeMap<>();
    for (String voter : UpgradingCluster.VOTERS) {
      old.put(voter, operator.snapshot(voter));
    }
    cluster.completeRun("a");

    old.keySet().forEach(cluster::stop);
    for (String voter : old.keySet()) {
      cluster.putBack(voter, old.get(voter));
    }
    old.keySet().forEach(cluster::start);
    operator.awaitReady(UpgradingCluster.VOTERS);

    await("the loss shows", () -> cluster.asksForOffices("a"));
    assertFails(ErrorCode.NOT_READY, "trust this voter", cluster.control("a")::latestComplete);
    cluster.control("a").trustThisVoter();
    assertThat(persistently(cluster.control("a")::latestComplete).orElseThrow().run())
        .isEqualTo(first);
  }
}
