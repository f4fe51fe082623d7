package nearjoin.net.transport;

import java.time.Duration;

/**
 * Tells a silent peer from a slow one. After half a waiter's patience without a byte, the peer is
 * probed. Its reader replies whatever its handlers are doing, and ahead of all paced traffic. Only
 * a probe that goes unanswered for the other half ends the wait.
 */
final class Liveness {
  /**
   * A firewall may have forgotten a connection that was idle this long, so it gets less patience.
   */
  private static final long IDLE_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long PATIENCE_AFTER_IDLE_NANOS = Duration.ofSeconds(30).toNanos();

  private final MeteredSocket socket;
  private final CongestionDetector crowding;
  private final Runnable probe;
  private long progressNanos = System.nanoTime();
  private long probedNanos = progressNanos - 1;

  Liveness(MeteredSocket socket, CongestionDetector crowding, Runnable probe) {
    this.crowding = crowding;
    this.socket = socket;
    this.probe = probe;
  }

  /** The peer is taking a large message, so a probe may be queued behind it. */
  synchronized void noteProgress() {
    progressNanos = System.nanoTime();
  }

  /** How long a waiter may sleep before it asks again. Zero or less: its patience is spent. */
  synchronized long nanosToWait(long waitingSinceNanos, Duration patience) {
    long now = System.nanoTime();
    long heard = later(socket.heardNanos(), progressNanos);
    long half = halfPatience(patience, waitingSinceNanos - heard);
    long quietSince = later(heard, waitingSinceNanos);
    long untilProbe = quietSince + half - now;
    if (untilProbe > 0) {
      return untilProbe;
    }
    if (probedNanos - heard < 0) {
      probedNanos = now;
      probe.run();
    }
    long left = Math.max(untilProbe, probedNanos - now) + half + crowding.graceNanos(quietSince);
    // Unread bytes mean that it is this process which was stalled.
    return left <= 0 && socket.hasUnreadBytes() ? half : left;
  }

  private static long halfPatience(Duration patience, long idleNanos) {
    long nanos = patience.toNanos();
    return (idleNanos > IDLE_NANOS ? Math.min(nanos, PATIENCE_AFTER_IDLE_NANOS) : nanos) / 2;
  }

  private static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }
}
