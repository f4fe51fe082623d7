package nearjoin.common.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DiskWatchdogTest {
  @Test
  void aHungDiskIsNamedUntilItAnswersAndAMissingFolderIsNot(@TempDir Path folder) throws Exception {
    Semaphore thaw = new Semaphore(0);
    CountDownLatch named = new CountDownLatch(1);
    CountDownLatch recovered = new CountDownLatch(1);
    Disk frozen =
        new Disk() {
          @Override
          public FileChannel open(Path file, OpenOption... options) throws IOException {
            thaw.acquireUninterruptibly();
            thaw.release();
            throw new IOException("An error is an answer.");
          }
        };
    var listener =
        new DiskWatchdog.Listener() {
          @Override
          public void onHang(Path hung) {
            if (hung.equals(folder)) {
              named.countDown();
            }
          }

          @Override
          public void onRecovery() {
            if (named.getCount() == 0) {
              recovered.countDown();
            }
          }
        };
    List<Path> folders = List.of(folder.resolve("missing"), folder);
    try (var watchdog = new DiskWatchdog(frozen, folders, Duration.ofMillis(1), listener)) {
      named.await();
      assertThat(watchdog.hungFolder()).contains(folder);
      thaw.release();
      recovered.await();
    }
  }

  @Test
  void aDiskThatHasBeenSlowGetsLongerUntilItHasBeenCalm() {
    ProbeDeadline deadline = new ProbeDeadline();
    assertThat(isLate(deadline, 30)).isFalse();
    assertThat(isLate(deadline, 100)).isFalse();
    assertThat(isLate(deadline, 300)).isTrue();
    for (int tick = 0; tick < 300; tick++) {
      deadline.noteCalmTick();
    }
    assertThat(isLate(deadline, 45)).isTrue();
  }

  private static boolean isLate(ProbeDeadline deadline, int ticks) {
    boolean late = false;
    for (int tick = 0; tick < ticks; tick++) {
      late |= deadline.isPassedAfterTick();
    }
    deadline.noteAnswer();
    return late;
  }
}
