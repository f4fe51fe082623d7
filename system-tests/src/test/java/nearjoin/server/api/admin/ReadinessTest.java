package nearjoin.server.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.server.node.Node;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessTest {
  @Test
  void aLeaderThatIsCutOffIsNotReady(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up()) {
      String leader = cluster.leader();
      Node node = cluster.node(leader);
      TestCluster.await("it is ready", () -> NodeEndpoints.obstacleOf(node).isEmpty());

      cluster.isolate(leader);

      TestCluster.await("it is not", () -> NodeEndpoints.obstacleOf(node).isPresent());
      assertThat(NodeEndpoints.obstacleOf(node).orElseThrow()).hasMessageContaining("no quorum");
    }
  }
}
