package nearjoin.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import nearjoin.config.Timing;
import org.junit.jupiter.api.Test;

class RunPacingTest {
  private final RunPacing pacing = new RunPacing(Timing.DEFAULT);

  @Test
  void aQueuedRunLeavesTimeToFindASilentOwnerAndOfferAnInterimResult() {
    assertThat(pacing.admits(3, 3, false, Duration.ofSeconds(20))).isFalse();
    assertThat(pacing.admits(3, 4, false, Duration.ofSeconds(40))).isFalse();
    assertThat(pacing.admits(3, 4, true, Duration.ofSeconds(41))).isTrue();
  }

  @Test
  void runsThatWereQueuedTogetherWaitOnce() {
    assertThat(pacing.admits(3, 4, true, Duration.ofSeconds(35))).isTrue();
    assertThat(pacing.admits(4, 5, false, Duration.ZERO)).isTrue();
    assertThat(pacing.admits(5, 5, false, Duration.ZERO)).isFalse();
  }

  @Test
  void longWorkDoesNotPutOffTheNextCutoff() {
    assertThat(pacing.admits(3, 3, false, Duration.ofMinutes(2))).isTrue();
  }
}
