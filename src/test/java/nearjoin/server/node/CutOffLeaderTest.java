package nearjoin.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutOffLeaderTest {
  @Test
  void aLeaderThatReachesOnlyTheOtherVotersHandsTheLeadOn(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).withHubs(3, 3).up()) {
      cluster.write("a", "deed", 1);
      cluster.write("b", "deed", 1);
      cluster.completeRun("hub-0");
      String leader = cluster.leader();

      cluster.network.partition(List.of(leader), List.of("a", "b"));

      assertThat(cluster.completeRun(leader).facts().pairs()).isOne();
    }
  }
}
