package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import nearjoin.config.Timing;
import nearjoin.server.node.TestCluster;
import org.junit.jupiter.api.Test;

class BackgroundTaskTest {
  @Test
  void itPausesBeforeItWaitsToBeWoken() throws Exception {
    CompletableFuture<Thread> runner = new CompletableFuture<>();
    Timing timing = Timing.of(Duration.ofDays(1), Duration.ofDays(1));

    try (BackgroundTask task =
        new BackgroundTask("done", timing, () -> runner.complete(Thread.currentThread()))) {
      task.start();
      Thread thread = runner.get();

      TestCluster.await("it pauses", () -> thread.getState() == Thread.State.TIMED_WAITING);
    }
  }

  @Test
  void anErrorOnlyDelaysIt() throws InterruptedException {
    CountDownLatch steps = new CountDownLatch(2);
    BackgroundTask.Step failing =
        () -> {
          steps.countDown();
          throw new StackOverflowError();
        };
    Timing timing = Timing.of(Duration.ofMillis(100), Duration.ofMillis(200));
    try (BackgroundTask task = new BackgroundTask("failing", timing, failing)) {
      task.start();
      assertThat(steps.await(2, TimeUnit.MINUTES)).isTrue();
    }
  }
}
