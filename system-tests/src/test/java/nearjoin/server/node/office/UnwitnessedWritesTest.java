package nearjoin.server.node.office;

import static nearjoin.common.disk.Failures.assertFails;
import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import nearjoin.common.error.ErrorCode;
import nearjoin.server.node.Node;
import nearjoin.server.node.SideBySide;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SideBySide
class UnwitnessedWritesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutOffOfficeRefusesEvenARepeatThatChangesNothingAndGoesOnOnceItsLinkIsBack(
      boolean upgrading) throws Exception {
    try (TestCluster cluster =
        upgrading
            ? LodgedPositionsTest.beforeThirdVersion(folder, TestCluster.TIMING)
            : new TestCluster(folder, 4, 3).up()) {
      Node office = cluster.node("d");
      cluster.isolate("d");

      for (int copy = 0; copy < 2; copy++) {
        cluster.write("d", "1", 1);
        assertFails(ErrorCode.NOT_READY, "acknowledges no write", office::awaitReported);
      }
      assertThat(office.store().position().sequence()).isOne();
      assertThat(office.lackOfWitnesses()).isPresent();
      assertThat(office.control().status().nodes().get(3).problem())
          .contains("acknowledges no write");
      office.requireWritable();
      assertThat(office.store().get("1")).isPresent();

      cluster.network.heal();
      await("d takes writes again", () -> office.lackOfWitnesses().isEmpty());
      persistently(
          () -> {
            cluster.write("d", "2", 2);
            office.awaitReported();
            return null;
          });
    }
  }
}
