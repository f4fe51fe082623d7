package nearjoin.server.node.office;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import nearjoin.issues.ExpectedToFail;
import nearjoin.server.node.Operator;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No node that answers has seen the lost writes. */
class UnseenRollbacksTest {
  @TempDir Path folder;

  @Test
  @ExpectedToFail(bug = 2563)
  void aLossShowsAlthoughTheOnlyWitnessWentBackToo() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 1).up()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      operator.save("b", 1);
      Path witness = operator.snapshot("a");
      Path office = operator.snapshot("b");
      operator.save("b", 2);

      List.of("a", "b").forEach(cluster::stop);
      cluster.putBack("a", witness);
      cluster.putBack("b", office);
      List.of("a", "b").forEach(cluster::start);

      await("b has checked in", () -> cluster.node("b").isReady() || lacksWrites(cluster));
      assertThat(lacksWrites(cluster)).isTrue();
    }
  }

  private static boolean lacksWrites(TestCluster cluster) {
    return cluster.node("b").problem().orElse("").contains("accept the loss");
  }
}
