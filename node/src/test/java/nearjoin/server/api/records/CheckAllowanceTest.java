package nearjoin.server.api.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CheckAllowanceTest {
  @Test
  void eachCredentialHasABurstAndThenASteadyRate() {
    AtomicLong now = new AtomicLong(-5);
    CheckAllowance allowance = new CheckAllowance(now::get);
    assertThat(allowance.take("ada", 1000)).isZero();
    assertThat(allowance.take("ada", 50)).isEqualTo(Duration.ofMillis(500));
    assertThat(allowance.take("ben", 50)).isZero();
    now.addAndGet(Duration.ofMillis(500).toNanos());
    assertThat(allowance.take("ada", 50)).isZero();
    now.addAndGet(Duration.ofDays(1).toNanos());
    assertThat(allowance.take("ada", 1000)).isZero();
    assertThat(allowance.take("ada", 1)).isPositive();
  }
}
