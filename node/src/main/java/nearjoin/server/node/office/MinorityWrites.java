package nearjoin.server.node.office;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The writes that were acknowledged without a majority of the witnesses. Another history may have
 * got further at the others, so they count as surviving a loss only once a check-in has asked
 * those. Thread-safe.
 */
final class MinorityWrites {
  private long acknowledged;
  private long checked;

  synchronized void noteAcknowledged(long sequence) {
    acknowledged = Math.max(acknowledged, sequence);
  }

  synchronized void noteChecked(long sequence) {
    checked = Math.max(checked, sequence);
    notifyAll();
  }

  synchronized boolean areChecked() {
    return checked >= acknowledged;
  }

  /** Waits for those that are acknowledged by now, but no longer than the limit. */
  synchronized void awaitChecked(Duration limit) throws InterruptedException {
    long wanted = acknowledged;
    long endNanos = System.nanoTime() + limit.toNanos();
    while (checked < wanted && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
  }
}
