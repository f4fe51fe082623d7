package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.cluster.log.ClientCall;
import nearjoin.issues.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitingErasureTest {
  @ExpectedToFail(bug = 239)
  @Test
  void anErasureThatDidNotReachItsOfficeSparesALaterRecord(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1).up()) {
      cluster.write("b", "id", 1);
      cluster.isolate("b");
      erase(cluster);
      cluster.write("b", "id", 2);
      cluster.network.heal();

      erase(cluster);

      assertThat(cluster.node("b").store().position().records()).isOne();
    }
  }

  private static void erase(TestCluster cluster) throws Exception {
    persistently(
        () ->
            ScopedValue.where(ClientCall.CURRENT, new ClientCall("one key", 1, () -> false))
                .call(() -> cluster.control("a").eraser().erase("b", "id", "ada")));
  }
}
