package nearjoin.server.node.membership;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.cluster.resultstore.MemoryLog;
import nearjoin.config.Timing;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.status.ClusterStatus.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterDeliveryTest {
  @Test
  void aNodeThatWasCutOffIsListedAndThenToldOfARevocationByTheNextLeader(@TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5, 3).up()) {
      cluster.isolate("d");
      String leader = cluster.leader();
      assertThat(persistently(() -> cluster.control(leader).revoke("abc"))).contains("d");
      await("only d is listed", () -> notTold(cluster).equals(List.of("d")));
      cluster.stop(leader);
      assertThat(cluster.parts("d").peers().isRevoked("abc")).isFalse();

      cluster.network.heal();
      await("d is told, with no run", () -> cluster.parts("d").peers().isRevoked("abc"));
      await("nobody is listed", () -> notTold(cluster).isEmpty());
    }
  }

  /** After a restore, nobody else tells them to lodge their positions again. */
  @Test
  void aLeaderDoesNotRestBeforeItsFirstTry() throws Exception {
    MemoryNetwork network = new MemoryNetwork(1);
    MemoryLog log = LoneVoter.founded(List.of("b"));
    log.append(new Entry.Revoke("abc"));
    OfficeCalls.ROSTER.serve(network.join("b"), (_, _) -> NOTHING);
    VoterContext voter =
        new VoterContext(
            network.join("a"),
            log,
            new TrafficMeter("a", network.traffic("a"), _ -> false),
            Timing.of(Duration.ofHours(1), Duration.ofHours(1)),
            InstantSource.system());

    try (RosterDelivery delivery = new RosterDelivery(voter)) {
      await("b is told", () -> !delivery.notTold().contains("b"));
    }
  }

  private static List<String> notTold(TestCluster cluster) throws InterruptedException {
    return cluster.control("e").status().nodes().stream()
        .filter(node -> !node.told())
        .map(NodeStatus::office)
        .toList();
  }
}
