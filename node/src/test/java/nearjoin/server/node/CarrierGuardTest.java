package nearjoin.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierGuardTest {
  private static final CompletableFuture<Boolean> MAY_LOAD = new CompletableFuture<>();

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  /** Whoever needs this class waits for it, and keeps a carrier meanwhile. */
  private static final class SlowToLoad {
    private static final boolean LOADED = MAY_LOAD.join();

    static boolean isLoaded() {
      return LOADED;
    }
  }

  @Test
  void aThreadGetsItsTurnThoughEveryCarrierWaitsForAClass() throws InterruptedException {
    int carriers = scheduler.getParallelism();
    int waiters = carriers + 10;
    CountDownLatch loaded = new CountDownLatch(waiters);
    try {
      for (int i = 0; i < waiters; i++) {
        Thread.startVirtualThread(
            () -> {
              if (SlowToLoad.isLoaded()) {
                loaded.countDown();
              }
            });
      }
      while (scheduler.getMountedVirtualThreadCount() < carriers) {
        Thread.sleep(1);
      }
      Thread.sleep(100);
      Thread releaser = Thread.startVirtualThread(() -> MAY_LOAD.complete(true));
      assertThat(releaser.join(Duration.ofMillis(200))).as("ran without the guard").isFalse();

      try (CarrierGuard _ = new CarrierGuard(Duration.ofMillis(100))) {
        assertThat(loaded.await(30, SECONDS)).isTrue();
      }
      assertThat(scheduler.getParallelism()).isEqualTo(carriers);
    } finally {
      MAY_LOAD.complete(true);
    }
  }
}
