package nearjoin.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import nearjoin.config.Timing;
import org.junit.jupiter.api.Test;

class BackgroundTaskTest {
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
