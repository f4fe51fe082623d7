package nearjoin.server.node.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import nearjoin.cluster.witness.Evidence;
import nearjoin.common.disk.Folders;
import nearjoin.records.store.BranchPosition;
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

  @Test
  void aLossThatWasFoundOutlastsTheDataDisk(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      cluster.stop("a");
      BranchPosition lacking = BranchPosition.of(0, 9, 9, 9);
      new PendingCheck(cluster.parts("a")).note(lacking);

      Folders.delete(cluster.parts("a").data());

      assertThat(new PendingCheck(cluster.parts("a")).lacking()).contains(lacking);
    }
  }
}
