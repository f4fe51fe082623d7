package nearjoin.cluster.coordinator;

import java.time.Duration;
import nearjoin.config.Timing;

/**
 * Decides when a queued run may join those that wait for an office. That begins a new attempt,
 * which must find out anew who is away, so a stream of requests would never leave time for an
 * interim result. For one thread.
 */
final class RunPacing {
  /** Finding a silent owner takes one patience. An attempt that is still at work loses nothing. */
  private static final int MOST_PATIENCES = 3;

  private final Duration longestWait;

  /** Runs that were queued together wait only once. */
  private long admittedUpTo;

  RunPacing(Timing timing) {
    longestWait = timing.patience().multipliedBy(MOST_PATIENCES);
  }

  /** The last two describe the attempt that is under way. */
  boolean admits(long run, long newestQueued, boolean hasOfferedInterim, Duration age) {
    if (run > admittedUpTo && (hasOfferedInterim || age.compareTo(longestWait) >= 0)) {
      admittedUpTo = newestQueued;
    }
    return run <= admittedUpTo;
  }
}
