package nearjoin.net.transport;

import java.time.Duration;

/**
 * Tells a silent peer from a slow one. After a while without a byte, the peer is probed. Its reader
 * replies whatever its handlers are doing, and ahead of all paced traffic. A probe that goes
 * unanswered first casts doubt on the connection, and then ends the wait.
 */
final class Liveness {
  /** Until then TCP's own tries are close together, so a new connection would gain little. */
  private static final long CALLERS_PROBE_NANOS = Duration.ofSeconds(12).toNanos();

  /** A handler that has worked for minutes is probed less often. */
  private static final int WAIT_TO_PROBE_GAP = 10;

  /** The hastiest firewalls forget a connection that was idle this long. */
  private static final long IDLE_NANOS = Duration.ofMinutes(4).toNanos();

  /** Longer than a round trip by satellite. */
  private static final long REPLY_NANOS = Duration.ofSeconds(2).toNanos();

  private final MeteredSocket socket;
  private final CongestionDetector congestion;
  private final Runnable probe;
  private final Runnable doubt;
  private long progressNanos = System.nanoTime();
  private long probedNanos = progressNanos - 1;
  private boolean doubted;

  /** {@code doubt} runs once for each probe whose reply a caller finds overdue. */
  Liveness(MeteredSocket socket, CongestionDetector congestion, Runnable probe, Runnable doubt) {
    this.congestion = congestion;
    this.socket = socket;
    this.probe = probe;
    this.doubt = doubt;
  }

  /** The peer is taking a large message, so a probe may be queued behind it. */
  synchronized void noteProgress() {
    progressNanos = System.nanoTime();
  }

  /** How long a waiter may sleep before it asks again. Zero or less: its patience is spent. */
  synchronized long nanosToWait(long waitingSinceNanos, Duration patience, boolean isCaller) {
    long now = System.nanoTime();
    long heard = later(socket.heardNanos(), progressNanos);
    long half = patience.toNanos() / 2;
    long quietSince = later(heard, waitingSinceNanos);
    long gap = isCaller ? Math.min(half, callersGap(waitingSinceNanos, heard)) : half;
    if (quietSince + gap - now > 0) {
      return quietSince + gap - now;
    }
    if (probedNanos - heard < 0) {
      probedNanos = now;
      doubted = false;
      probe.run();
    }
    long grace = congestion.graceNanos(quietSince);
    long left = later(quietSince + half, probedNanos) + half + grace - now;
    if (left <= 0) {
      // Unread bytes mean that it is this process which was stalled.
      return socket.hasUnreadBytes() ? half : left;
    }
    long untilDoubt = probedNanos + Math.min(REPLY_NANOS, half / 4) + grace - now;
    if (isCaller && !doubted && untilDoubt <= 0 && !socket.hasUnreadBytes()) {
      doubted = true;
      doubt.run();
    }
    // A reply wakes nobody, so the waiter looks again in time for the next probe.
    return Math.min(left, isCaller && untilDoubt > 0 ? untilDoubt : gap);
  }

  private static long callersGap(long waitingSinceNanos, long heardNanos) {
    return waitingSinceNanos - heardNanos > IDLE_NANOS
        ? REPLY_NANOS
        : Math.max(CALLERS_PROBE_NANOS, (heardNanos - waitingSinceNanos) / WAIT_TO_PROBE_GAP);
  }

  private static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }
}
