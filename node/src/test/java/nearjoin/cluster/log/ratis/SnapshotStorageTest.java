package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;

/** A listing that found nothing is reported as null, here just after the first snapshot. */
class SnapshotStorageTest {
  private static final SingleFileSnapshotInfo FIRST =
      new SingleFileSnapshotInfo(
          new FileInfo(Path.of("snapshot.1_9"), null), TermIndex.valueOf(1, 9));

  @Test
  void ratisThrows() {
    SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
    storage.updateLatestSnapshot(FIRST);
    assertThatNullPointerException().isThrownBy(() -> storage.updateLatestSnapshot(null));
  }

  @Test
  void oursKeepsTheSnapshot() {
    SnapshotStorage storage = new SnapshotStorage();
    assertThat(storage.updateLatestSnapshot(null)).isNull();
    storage.updateLatestSnapshot(FIRST);
    assertThat(storage.updateLatestSnapshot(null)).isSameAs(FIRST);
    assertThat(storage.getLatestSnapshot()).isSameAs(FIRST);
  }
}
