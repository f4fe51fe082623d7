package nearjoin.lab.cli;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import nearjoin.common.disk.Folders;
import nearjoin.lab.local.LocalCluster;
import nearjoin.lab.local.LocalPlan;

/** A local cluster in a temporary folder. Closing it, or Ctrl-C, leaves no process and no file. */
final class ScratchCluster implements AutoCloseable {
  private static final Duration CLEANUP_TIME = Duration.ofSeconds(30);

  private final Path folder;
  private final CountDownLatch closed = new CountDownLatch(1);

  /** The calling thread must close it. On Ctrl-C that thread is interrupted, and given time to. */
  ScratchCluster() throws IOException {
    folder = Files.createTempDirectory("nearjoin-demo-");
    Thread user = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptAndAwaitClose(user)));
  }

  Path folder() {
    return folder;
  }

  void up(LocalPlan plan, Consumer<String> progress) throws IOException, InterruptedException {
    LocalCluster.create(folder, plan).up(progress);
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try {
      stopAndDelete();
    } catch (InterruptedException | ClosedByInterruptException e) {
      // Ctrl-C came during the cleanup. It comes only once.
      var _ = Thread.interrupted();
      stopAndDelete();
    } finally {
      closed.countDown();
    }
  }

  private void stopAndDelete() throws IOException, InterruptedException {
    if (LocalCluster.exists(folder)) {
      LocalCluster.open(folder).down();
    }
    Folders.delete(folder);
  }

  private void interruptAndAwaitClose(Thread user) {
    try {
      if (closed.getCount() > 0) {
        user.interrupt();
        var _ = closed.await(CLEANUP_TIME.toSeconds(), TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
