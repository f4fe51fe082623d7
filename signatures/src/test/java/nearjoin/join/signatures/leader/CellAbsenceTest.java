package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CellAbsenceTest {
  private static final Duration SPAN = Duration.ofMillis(50);

  @Test
  void twoFailuresAddUpWithoutTheWorkBetweenThem() throws InterruptedException {
    CellAccount account = new CellAccount();
    long start = System.nanoTime();
    var _ = account.absence(true);
    Thread.sleep(SPAN);
    assertThat(account.absence(false)).isZero();
    Thread.sleep(SPAN);

    Duration absence = account.absence(true);

    assertThat(absence).isBetween(SPAN, Duration.ofNanos(System.nanoTime() - start).minus(SPAN));
  }
}
