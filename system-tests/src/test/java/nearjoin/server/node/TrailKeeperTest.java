package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SideBySide
class TrailKeeperTest {
  private static final String DAY = "trail/2020-01-01.jsonl";

  @Test
  void statusNamesADayThatCannotBeCopiedUntilItIs(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1).up()) {
      Path original = cluster.parts("a").data().resolve(DAY);
      Path copy = cluster.parts("a").mirror().resolve(DAY);
      cluster.stop("a");
      Files.createDirectories(original.getParent());
      Files.writeString(original, "\nold");
      Files.createDirectories(copy);
      cluster.up();
      await("status names it", () -> problemOf(cluster).contains("audit trail"));

      Files.delete(copy);

      await("it has caught up", () -> problemOf(cluster).isEmpty());
      assertThat(copy).hasSameBinaryContentAs(original);
    }
  }

  private static String problemOf(TestCluster cluster) throws InterruptedException {
    String problem = cluster.control("a").status().nodes().getFirst().problem();
    return problem == null ? "" : problem;
  }
}
