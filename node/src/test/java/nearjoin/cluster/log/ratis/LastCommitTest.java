package nearjoin.cluster.log.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import nearjoin.common.disk.FaultyDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LastCommitTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aMirrorThatHangsHoldsUpNoChange(@TempDir Path folder) {
    Semaphore mended = new Semaphore(0);
    FaultyDisk disk = new FaultyDisk(1);
    disk.watchSyncs(
        _ -> {
          mended.acquireUninterruptibly();
          throw new IllegalStateException("The test is over.");
        });
    LastCommit note = new LastCommit(disk, folder);

    for (int index = 1; index <= 100; index++) {
      note.note(new LogPosition(1, index));
    }

    assertThat(note.get()).isEqualTo(new LogPosition(1, 100));
    mended.release();
  }

  @Test
  void aLateChangeIsNeitherNotedNorAcknowledged(@TempDir Path mirror) {
    LastCommit note = new LastCommit(mirror);
    note.note(new LogPosition(1, 1));
    note.close();

    assertThatThrownBy(() -> note.note(new LogPosition(2, 2))).hasMessageContaining("has stopped");
    assertThat(new LastCommit(mirror).get()).isEqualTo(new LogPosition(1, 1));
  }
}
