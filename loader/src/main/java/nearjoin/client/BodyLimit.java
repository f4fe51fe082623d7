package nearjoin.client;

import java.time.Duration;
import nearjoin.common.error.NearjoinException;

/**
 * How large a request gets through to one node, as learnt from the refusals of a proxy on the way.
 * Thread-safe.
 */
final class BodyLimit {
  /** A limit may be raised, or may have been a bad link. Asking again costs a few uploads. */
  private static final Duration REMEMBERED = Duration.ofMinutes(10);

  private int refusedBytes = Integer.MAX_VALUE;
  private long refusedNanos = System.nanoTime();

  /** With a margin that the halves of a refused body keep, though they are not quite equal. */
  synchronized boolean allows(int bytes) {
    if (System.nanoTime() - refusedNanos > REMEMBERED.toNanos()) {
      refusedBytes = Integer.MAX_VALUE;
    }
    return bytes <= refusedBytes / 4 * 3;
  }

  /** Returns whether the failure may be for the body's size, so that halves are worth a try. */
  synchronized boolean learnFrom(NearjoinException failure, int bytes) {
    if (!ProxyRefusal.isForSize(failure) && !Http.brokeOff(failure)) {
      return false;
    }
    refusedBytes = Math.min(refusedBytes, bytes);
    refusedNanos = System.nanoTime();
    return true;
  }
}
