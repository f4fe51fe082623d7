package nearjoin.client.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  @Test
  void aReadingThatNeverReturnsIsGivenUp() {
    Semaphore never = new Semaphore(0);
    Watchdog watchdog = new Watchdog(Duration.ofMillis(50));
    Callable<Boolean> stuck =
        () -> {
          never.acquireUninterruptibly();
          return true;
        };
    assertThatThrownBy(() -> watchdog.watch(stuck, () -> 0))
        .isInstanceOf(SQLTimeoutException.class);
    never.release();
  }

  @Test
  void aReadingThatMakesProgressMayOutlastTheLimit() throws Exception {
    CountDownLatch looks = new CountDownLatch(50);
    LongSupplier progress =
        () -> {
          looks.countDown();
          return System.nanoTime();
        };
    Callable<String> slow =
        () -> {
          looks.await();
          return "read";
        };
    assertThat(new Watchdog(Duration.ofMillis(20)).watch(slow, progress)).isEqualTo("read");
  }
}
