package nearjoin.server.node.office;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.witness.Evidence;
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

  @Test
  @ExpectedToFail(bug = 2564)
  void aProcessThatMayBeResumedFromMemoryDoesNotStandInForAnAbsentWitness() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      WitnessCheck check =
          new WitnessCheck(cluster.parts("a"), cluster.node("a").peering().roster());
      // A snapshot of its memory has this too.
      check.notePassed(null, Evidence.NONE, check.takeovers());

      Evidence withoutOne = new Evidence(List.of(), Evidence.Weight.NEEDS_THE_OFFICE, List.of("w"));
      assertThatThrownBy(() -> check.requireEnough(withoutOne)).hasMessageContaining("witness w");
    }
  }

  private static boolean lacksWrites(TestCluster cluster) {
    return cluster.node("b").problem().orElse("").contains("accept the loss");
  }
}
