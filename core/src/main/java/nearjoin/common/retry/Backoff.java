package nearjoin.common.retry;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.NearjoinException;

/** The failures of one request so far, for a caller that writes its own loop. For one thread. */
public final class Backoff {
  /** How many {@link Outlook#LASTING} failures end a request. */
  public static final int LASTING_TRIES = 3;

  /**
   * A peer that is away all night is asked ever less often, and its return seen 5% late at most.
   */
  private static final int WAIT_TO_PAUSE = 20;

  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

  private final RetryPolicy policy;
  private long firstFailureNanos;
  private int failures;
  private int lastingFailures;

  Backoff(RetryPolicy policy) {
    this.policy = policy;
  }

  public int failures() {
    return failures;
  }

  /** Returns when it is time to try again, or throws the failure if that is of no use. */
  public void after(NearjoinException failure) throws InterruptedException {
    Outlook outlook = Outlook.of(failure.code());
    if (outlook == Outlook.FINAL
        || (outlook == Outlook.LASTING && ++lastingFailures >= LASTING_TRIES)) {
      throw failure;
    }
    Duration pause = outlook == Outlook.PASSING ? policy.pause(failures) : policy.longestPause();
    if (failures++ == 0) {
      firstFailureNanos = System.nanoTime();
    }
    long patientNanos = (System.nanoTime() - firstFailureNanos) / WAIT_TO_PAUSE;
    TimeUnit.NANOSECONDS.sleep(
        Math.max(pause.toNanos(), Math.min(patientNanos, LONGEST_PAUSE.toNanos())));
  }
}
