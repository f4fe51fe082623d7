package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.issues.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormerLoneVoterTest {
  @Test
  @ExpectedToFail(bug = 231)
  void theRoleGoesBackToAnOfficeWhoseLogIsFromBeforeTheLoss(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      for (int i = 0; i < 60; i++) {
        persistently(() -> cluster.control("a").settings());
      }
      persistently(() -> replace(cluster, "a", "b"));
      await("a has left", () -> !cluster.node("a").peering().roster().get().hasVoter("a"));
      cluster.stop("b");
      Files.move(cluster.parts("b").runLogFolder(), folder.resolve("lost"));
      cluster.up();

      assertThatCode(() -> replace(cluster, "b", "a")).doesNotThrowAnyException();
    }
  }

  private static boolean replace(TestCluster cluster, String leaving, String joining)
      throws InterruptedException {
    boolean stillVotes = cluster.node(leaving).peering().roster().get().hasVoter(leaving);
    cluster.control(stillVotes ? leaving : joining).replaceVoter(leaving, joining);
    return true;
  }
}
