package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.server.node.ClusterStatus.NodeStatus;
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

  private static List<String> notTold(TestCluster cluster) throws InterruptedException {
    return cluster.control("e").status().nodes().stream()
        .filter(node -> !node.told())
        .map(NodeStatus::office)
        .toList();
  }
}
