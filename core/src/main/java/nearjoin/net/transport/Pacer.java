package nearjoin.net.transport;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds one direction of a node's link to a rate, for all peers together. Each frame books the next
 * free stretch of the link's time, and waits for its end.
 */
final class Pacer {
  private static final int SEGMENT_BYTES = 1448;
  private static final int PACKET_HEADER_BYTES = 66;

  /** Unused time is kept this long, so that a thread which oversleeps costs no throughput. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final @Nullable Rate rate;

  /** Few large frames are booked at once, so a small one finds the link free soon. */
  private final Semaphore bulkTurns = new Semaphore(2, true);

  private long freeAtNanos = System.nanoTime();
  private volatile LongConsumer onBooking = _ -> {};

  /** Without a rate, nothing waits. */
  Pacer(@Nullable Rate rate) {
    this.rate = rate;
  }

  boolean isLimited() {
    return rate != null;
  }

  /**
   * Waits until these bytes have crossed the link. They keep their turn to the end: if a thousand
   * grants were paid for by turns, all would fall due at once.
   */
  void pass(int bytes) throws InterruptedException {
    if (rate == null || bytes <= SEGMENT_BYTES) {
      TimeUnit.NANOSECONDS.sleep(book(bytes));
      return;
    }
    bulkTurns.acquire();
    try {
      for (int left = bytes; left > 0; left -= Frame.CHUNK_BYTES) {
        TimeUnit.NANOSECONDS.sleep(book(Math.min(left, Frame.CHUNK_BYTES)));
      }
    } finally {
      bulkTurns.release();
    }
  }

  /** Takes the link's time for bytes and their headers, and returns how far off its end is. */
  long book(long bytes) {
    if (rate == null) {
      return 0;
    }
    long record = bytes + Frame.TLS_RECORD_BYTES;
    long nanos = rate.nanosFor(record + Math.ceilDiv(record, SEGMENT_BYTES) * PACKET_HEADER_BYTES);
    onBooking.accept(nanos);
    return take(nanos);
  }

  /** The listener hears how much of the link's time each of this node's frames takes. */
  void onBooking(LongConsumer listener) {
    onBooking = listener;
  }

  /** Takes so much of the link's time, and returns how far off its end is. */
  synchronized long take(long nanos) {
    long now = System.nanoTime();
    long backlog = Math.max(freeAtNanos - now, -CREDIT_NANOS) + nanos;
    freeAtNanos = now + backlog;
    return backlog;
  }
}
