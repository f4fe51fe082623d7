package nearjoin.server.node;

import static nearjoin.server.node.TestCluster.await;
import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.common.disk.Disk;
import nearjoin.config.Timing;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.RecordStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Among three members, one of an office's two witnesses is enough for a write. */
@SideBySide
class OneWitnessLossTest {
  private static final Timing PATIENT = Timing.of(Duration.ofSeconds(1), Duration.ofMinutes(5));

  @TempDir Path folder;

  @Test
  void aLossIsStatedFromTheEndOfTheBackup() throws Exception {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 3).withTiming(PATIENT).up().awaitBranches()) {
      Operator operator = new Operator(cluster, folder.resolve("voters.zip"));
      write(cluster, 1, 20);
      operator.backUpRecords("c");
      write(cluster, 21, 25);
      cluster.stop("c");
      cluster.wipe("c");
      operator.restoreRecords("c", cluster.parts("c").cluster(), Disk.REAL);
      cluster.start("c");
      await(
          "c finds out", () -> cluster.node("c").problem().orElse("").contains("accept the loss"));

      AcceptedLoss loss = persistently(() -> cluster.control("a").acceptLoss("c", "Flood"));

      assertThat(loss.survivingSequence()).isEqualTo(20);
      assertThat(loss.loggedSequence()).isEqualTo(25);
    }
  }

  @Test
  void withoutABackupWritesSoonCountAsSurvivingToo() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 3).up().awaitBranches()) {
      RecordStore store = cluster.node("c").store();
      // The first round may profit from a check-in of the start.
      for (int last : List.of(5, 10, 15)) {
        write(cluster, last - 4, last);
        BranchPosition lost = BranchPosition.of(0, 99, 99, store.head().branch());
        await("they count", () -> store.lastSurviving(lost, List.of(), List.of()) == last);
      }
    }
  }

  private static void write(TestCluster cluster, int first, int last) throws Exception {
    for (int next = first; next <= last; next++) {
      int deed = next;
      persistently(
          () -> {
            cluster.write("c", "id" + deed, deed);
            cluster.node("c").awaitReported();
            return null;
          });
    }
  }
}
