package nearjoin.server.api.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the writes that are open at once by the heap that they take. Each waits a round trip for
 * its witnesses, so a fixed number would bound an office's rate by its link's delay. Not
 * thread-safe.
 */
final class WriteBudget {
  /** Its connection's buffers, and its thread. */
  private static final int BYTES_FOR_ANY = 48 << 10;

  /** A longer body is read only once it has a place among the large writes. */
  private static final int LONGEST_SMALL_BODY = 16 << 10;

  /** As it was sent, as it is parsed, and as it is logged. */
  private static final int COPIES_OF_A_BODY = 3;

  private final Map<Object, Long> holders = new HashMap<>();
  private final long limitBytes;
  private long takenBytes;

  WriteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  static WriteBudget withinHeap() {
    return new WriteBudget(Runtime.getRuntime().maxMemory() / 8);
  }

  /**
   * Throws {@code NOT_READY} if too little is left.
   *
   * @param bodyBytes negative if unknown
   */
  void take(Object holder, long bodyBytes) {
    long held = bodyBytes < 0 ? LONGEST_SMALL_BODY : Math.min(bodyBytes, LONGEST_SMALL_BODY);
    long wanted = BYTES_FOR_ANY + COPIES_OF_A_BODY * held;
    if (takenBytes + wanted > limitBytes) {
      throw RequestSlots.busy((limitBytes >> 20) + " MiB of open writes");
    }
    takenBytes += wanted;
    holders.merge(holder, wanted, Long::sum);
  }

  void release(Object holder) {
    Long held = holders.remove(holder);
    takenBytes -= held == null ? 0 : held;
  }
}
