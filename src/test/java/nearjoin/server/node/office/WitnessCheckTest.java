package nearjoin.server.node.office;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.witness.Evidence;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessCheckTest {
  private static final Evidence WITHOUT_ONE =
      new Evidence(List.of(), Evidence.Weight.NEEDS_THE_OFFICE, List.of("w"));

  @Test
  void aCopyThatTakesOverCannotStandInForAnAbsentWitness(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      WitnessCheck check =
          new WitnessCheck(cluster.parts("a"), cluster.node("a").peering().roster());
      int before = check.takeovers();
      check.notePassed(null, Evidence.NONE, before);
      check.requireEnough(WITHOUT_ONE);

      check.noteTakeover();
      // An inquiry that was under way ends now.
      check.notePassed(null, Evidence.NONE, before);

      assertThatThrownBy(() -> check.requireEnough(WITHOUT_ONE)).hasMessageContaining("witness w");
      check.notePassed(null, Evidence.NONE, check.takeovers());
      check.requireEnough(WITHOUT_ONE);
    }
  }
}
