package nearjoin.net.transport;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import nearjoin.net.transport.MemoryBudget.Lease;

/**
 * Limits how many large messages come in at once, for a node that knows no rate of its link. A
 * thousand senders would overflow the link's queue, and a few may be too slow or too far to fill
 * it. So the limit seeks the fewest that bring the best rate seen: it rises while more senders
 * bring more bytes or the rate sags, and sinks while the link is full.
 */
final class SenderLimit {
  static final int FEWEST = 4;
  static final int MOST = 1 << 16;

  private static final long PERIOD_NANOS = Duration.ofMillis(400).toNanos();
  private static final double STEEP_GAIN = 1.5;
  private static final double WORTHWHILE_GAIN = 1.06;
  private static final double FULL = 0.9;

  /** A link may slow down, and a burst may have flattered it. */
  private static final double FADING = 0.998;

  private final Places places = new Places();
  private boolean watching;
  private int limit = FEWEST;
  private long periodStartNanos = System.nanoTime();
  private long periodBytes;
  private boolean hasRisen = true;
  private double lastBytesPerNano;
  private double bestBytesPerNano;

  Lease admit() throws InterruptedException {
    if (!places.tryAcquire(0, TimeUnit.NANOSECONDS)) {
      // The queue's order is kept by one unbroken wait, so another thread watches the rate.
      startWatching();
      places.acquire();
    }
    return places::release;
  }

  synchronized void noteReceived(int bytes) {
    periodBytes += bytes;
  }

  /** Returns the limit for the next period, given the last one's rate. */
  synchronized int adjust(double bytesPerNano) {
    double gain = lastBytesPerNano == 0 ? 2 : bytesPerNano / lastBytesPerNano;
    int next;
    if (hasRisen && gain > STEEP_GAIN) {
      next = 2 * limit;
    } else if ((hasRisen && gain > WORTHWHILE_GAIN) || bytesPerNano < FULL * bestBytesPerNano) {
      next = limit + Math.ceilDiv(limit, 4);
    } else {
      next = limit - Math.ceilDiv(limit, 16);
    }
    next = Math.clamp(next, FEWEST, MOST);
    hasRisen = next > limit;
    lastBytesPerNano = bytesPerNano;
    bestBytesPerNano = Math.max(FADING * bestBytesPerNano, bytesPerNano);
    places.change(next - limit);
    limit = next;
    return limit;
  }

  private synchronized void startWatching() {
    if (!watching) {
      watching = true;
      Thread.startVirtualThread(this::watchWhileSendersWait);
    }
  }

  private void watchWhileSendersWait() {
    do {
      startPeriod();
      LockSupport.parkNanos(PERIOD_NANOS);
    } while (endPeriod());
  }

  private synchronized void startPeriod() {
    periodStartNanos = System.nanoTime();
    periodBytes = 0;
  }

  /** A period in which nobody waited says nothing about the link. */
  private synchronized boolean endPeriod() {
    watching = places.hasQueuedThreads();
    if (watching) {
      adjust((double) periodBytes / (System.nanoTime() - periodStartNanos));
    }
    return watching;
  }

  private static final class Places extends Semaphore {
    Places() {
      super(FEWEST, true);
    }

    void change(int more) {
      if (more > 0) {
        release(more);
      } else {
        reducePermits(-more);
      }
    }
  }
}
