package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;

import java.nio.file.Path;
import java.util.List;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class WaitingVoterTest {
  @Test
  void onlyAVoterWithALogDoubtsItsDisk(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3)) {
      cluster.start("a");
      awaitProblem(
          cluster,
          "It has no run log, and waits for all voters to start: it has not heard from b, c.");

      cluster.up();
      List.of("a", "b", "c").forEach(cluster::stop);
      cluster.start("a");
      awaitProblem(cluster, "Its disk may be old");
    }
  }

  private static void awaitProblem(TestCluster cluster, String words) throws Exception {
    await(words, () -> cluster.node("a").problem().orElse("").startsWith(words));
  }
}
