package nearjoin.join.signatures.lookup;

import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/**
 * Bounds the heap of a node's probes, which wait their turn. A probe that has room waits only for
 * offices and slices, whose answers need none. Safe for many threads.
 */
final class ProbeRoom {
  static final int LEAST_HITS = 1 << 14;

  /** Shares are fractions, since the room shrinks as the node's own store grows. */
  private static final int PARTS = 1 << 20;

  private final LongSupplier heapBytes;
  private final Semaphore parts = new Semaphore(PARTS, true);

  ProbeRoom(LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
  }

  /**
   * Nobody knows a search's hits beforehand, so it waits for room for the most that it may have.
   */
  Share enter() throws InterruptedException {
    Share share = new Share(Math.clamp(heapBytes.getAsLong() / 256, LEAST_HITS, 1 << 20));
    parts.acquire(share.held);
    return share;
  }

  /** One that needs more than there is goes alone. */
  private int partsFor(int hits) {
    long bytes = Verification.heapFor(hits);
    return Math.clamp(Math.ceilDiv(bytes * PARTS, Math.max(1, heapBytes.getAsLong())), 0, PARTS);
  }

  /** One probe's, for one thread. */
  final class Share implements AutoCloseable {
    final int mostHits;
    private int held;

    private Share(int mostHits) {
      this.mostHits = mostHits;
      held = partsFor(mostHits);
    }

    void keepOnlyFor(int hits) {
      int kept = Math.min(held, partsFor(hits));
      parts.release(held - kept);
      held = kept;
    }

    @Override
    public void close() {
      keepOnlyFor(0);
    }
  }
}
