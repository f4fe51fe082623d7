package nearjoin.common.retry;

import static nearjoin.common.disk.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private final RetryPolicy policy = new RetryPolicy(Duration.ofNanos(100), Duration.ofNanos(500));
  private int tries;

  @Test
  void whatTimeOrAnOperatorMayMendIsWaitedOut() throws InterruptedException {
    for (ErrorCode code : List.of(ErrorCode.UNREACHABLE, ErrorCode.DISK_FAILED)) {
      List<NearjoinException> heard = new ArrayList<>();
      assertThat(policy.untilAnswered(failing(20, code), heard::add)).isEqualTo("answer");
      assertThat(heard).hasSize(20);
    }
  }

  @Test
  void whatCannotPassEndsAfterAFewTries() {
    assertFails(
        ErrorCode.ORDER_MISMATCH,
        "Not now",
        () -> policy.untilAnswered(failing(20, ErrorCode.ORDER_MISMATCH), _ -> {}));
    assertThat(tries).isEqualTo(Backoff.LASTING_TRIES);
  }

  @Test
  void aFinalAnswerIsNotAskedForAgain() {
    assertFails(
        ErrorCode.STATE_LOST,
        "Not now",
        () -> policy.untilAnswered(failing(1, ErrorCode.STATE_LOST), _ -> {}));
    assertThat(tries).isEqualTo(1);
  }

  @Test
  void aLimitedWaitRepeatsOnlyWhatTimeMayMend() {
    assertFails(
        ErrorCode.DISK_FAILED,
        "Not now",
        () -> policy.within(Duration.ofDays(1), failing(1, ErrorCode.DISK_FAILED)));
    assertFails(
        ErrorCode.NOT_READY,
        "Not now",
        () ->
            policy.within(Duration.ofMillis(1), failing(Integer.MAX_VALUE, ErrorCode.NOT_LEADER)));
  }

  @Test
  void pausesDoubleUpToTheLongest() {
    assertThat(IntStream.of(0, 1, 2, 3, 1000).mapToLong(n -> policy.pause(n).toNanos()))
        .containsExactly(100L, 200L, 400L, 500L, 500L);
  }

  private RetryPolicy.Request<String> failing(int times, ErrorCode code) {
    tries = 0;
    return () -> {
      if (tries++ < times) {
        throw new NearjoinException(code, "Not now.");
      }
      return "answer";
    };
  }
}
