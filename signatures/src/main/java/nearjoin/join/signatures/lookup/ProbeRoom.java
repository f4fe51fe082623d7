package nearjoin.join.signatures.lookup;

import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Bounds the heap of a holder's probes, which wait their turn. A probe that has room waits only for
 * offices, whose answers need none. Safe for many threads.
 */
final class ProbeRoom {
  /** Nobody knows a search's hits beforehand, but {@code IndexRoom.mostHits} bounds them. */
  private static final int SEARCHES_AT_ONCE = 16;

  /** Shares are fractions, since the room shrinks as the node's own store grows. */
  private static final int PARTS = 1 << 20;

  private final LongSupplier heapBytes;
  private final Semaphore searches = new Semaphore(SEARCHES_AT_ONCE, true);
  private final Semaphore parts = new Semaphore(PARTS, true);

  ProbeRoom(LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Waits for a turn to search. */
  Share enter() throws InterruptedException {
    searches.acquire();
    return new Share();
  }

  /** One probe's, for one thread. */
  final class Share implements AutoCloseable {
    private boolean searching = true;
    private int held;

    /** Trades the turn for room. One that needs more than there is goes alone. */
    void endSearch(long bytes) throws InterruptedException {
      int needed =
          Math.clamp(Math.ceilDiv(bytes * PARTS, Math.max(1, heapBytes.getAsLong())), 0, PARTS);
      // A fair semaphore would queue even those that need nothing.
      if (needed > 0) {
        parts.acquire(needed);
      }
      held = needed;
      searching = false;
      searches.release();
    }

    @Override
    public void close() {
      parts.release(held);
      if (searching) {
        searches.release();
      }
    }
  }
}
