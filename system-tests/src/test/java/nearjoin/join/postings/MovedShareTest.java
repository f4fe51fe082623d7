package nearjoin.join.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.join.postings.messages.Tuning;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.simulation.InMemoryIfRoomy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedShareTest {
  /** It counts only the join's payload, which is less than a real run moves. */
  @Test
  void aFirstRunOnClustersMovesUnderATenth(@TempDir(factory = InMemoryIfRoomy.class) Path folder)
      throws Exception {
    assertUnderATenth(3, folder);
  }

  @Test
  void soItDoesWithMoreOffices(@TempDir(factory = InMemoryIfRoomy.class) Path folder)
      throws Exception {
    assertUnderATenth(7, folder);
  }

  private static void assertUnderATenth(int offices, Path folder) throws Exception {
    Workload workload =
        new Workload(
            WorkloadSpec.of(50_000L * offices, offices, Profile.CLUSTERS, 1)
                .withEqualOffices(true));
    try (JoinRig rig = new JoinRig(folder, Tuning.DEFAULT, workload.offices())) {
      ByteStudy.write(rig, workload, 0);
      rig.run(MatchSettings.DEFAULT);

      long data = rig.stores.values().stream().mapToLong(it -> it.position().dataBytes()).sum();
      assertThat(rig.network.bytesMoved()).isLessThan(data / 10);
    }
  }
}
