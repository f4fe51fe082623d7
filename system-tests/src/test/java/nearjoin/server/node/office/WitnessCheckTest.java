package nearjoin.server.node.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.cluster.witness.Evidence;
import nearjoin.common.disk.Folders;
import nearjoin.records.store.BranchPosition;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.PauseWatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessCheckTest {
  private static final Evidence WITHOUT_ONE =
      new Evidence(List.of(), Evidence.Weight.NEEDS_THE_OFFICE, List.of("w"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatTakesOverOrIsResumedCannotStandInForAnAbsentWitness(
      boolean resumed, @TempDir Path folder) throws Exception {
    AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up();
        PauseWatch pauses = new PauseWatch(now::get, TestCluster.TIMING)) {
      WitnessCheck check =
          new WitnessCheck(cluster.parts("a"), cluster.node("a").peering().roster(), pauses);
      int before = check.breaks();
      long process = check.process();
      check.notePassed(null, Evidence.NONE, before);
      check.requireEnough(WITHOUT_ONE);

      if (resumed) {
        now.set(Instant.EPOCH.plusSeconds(11));
      } else {
        check.noteTakeover();
      }
      // An inquiry that was under way ends now.
      check.notePassed(null, Evidence.NONE, before);

      assertThat(check.process()).isNotEqualTo(process);
      assertThatThrownBy(() -> check.requireEnough(WITHOUT_ONE)).hasMessageContaining("witness w");
      check.notePassed(null, Evidence.NONE, check.breaks());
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
