package nearjoin.join.signatures.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecentNightsTest {
  private static final long PLAN = 7;

  private final KeptValues log = new KeptValues();
  private int run;

  @Test
  void oneSlowNightChangesNothingAndTwoAreATrend() throws InterruptedException {
    assertThat(after(20, 21, 22, 300).usualTime()).contains(Duration.ofSeconds(22));
    assertThat(after().warning()).isEmpty();

    assertThat(after(90).usualTime()).contains(Duration.ofSeconds(90));
    assertThat(after().warning().orElseThrow()).contains("dearer: 90.0 s", "against 21.0 s");
  }

  @Test
  void aWarningEndsOnceTheSlowNightsAreUsual() throws InterruptedException {
    assertThat(after(20, 20, 20, 50, 50).warning()).isPresent();
    for (int night = 0; night < 20; night++) {
      after(50);
    }
    assertThat(after().warning()).isEmpty();
  }

  @Test
  void anotherPlanStartsAfresh() throws InterruptedException {
    after(20);
    assertThat(new RecentNights(log, PLAN + 1).usualTime()).isEmpty();
  }

  /** Each night has a new leader. */
  private RecentNights after(int... seconds) throws InterruptedException {
    for (int each : seconds) {
      new RecentNights(log, PLAN).note(++run, new RecentNights.Night(1000L * each, 500, 5));
    }
    return new RecentNights(log, PLAN);
  }
}
