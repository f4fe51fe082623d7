package nearjoin.join.postings.messages;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.results.ResultHeap;

/**
 * What one task holds of its owner's heap. An owner that runs out exits, and so would the next, so
 * the parts that grow with the records are counted before they are allocated.
 */
public final class TaskHeap implements AutoCloseable {
  /** Each with the bytes that one item takes at its peak. */
  public enum Part {
    CENSUS_BYTES(1),
    GUESTS(120),
    LISTS(30),
    SURVIVOR_BYTES(1),
    NAMES(48),
    PROPOSED_PAIRS(72),
    JUDGED_PAIRS(500),
    TOKEN_SET_BYTES(1);

    private final int itemBytes;

    Part(int itemBytes) {
      this.itemBytes = itemBytes;
    }
  }

  private final ResultHeap heap;
  private final AtomicLong ofAllTasks;
  private final Map<Part, Long> held = new EnumMap<>(Part.class);
  private boolean closed;

  /** Takes the count of bytes that all of the node's tasks share. */
  public TaskHeap(ResultHeap heap, AtomicLong ofAllTasks) {
    this.heap = heap;
    this.ofAllTasks = ofAllTasks;
  }

  public long spareBytes() {
    return heap.spareBytes();
  }

  /** From now on the part has so many items. Throws {@code OVER_LIMIT} if they do not fit. */
  public synchronized void hold(Part part, long items) {
    if (closed) {
      // A cancelled task's threads may go on for a moment, and nobody would give this back.
      return;
    }
    long bytes = items * part.itemBytes;
    long more = bytes - held.getOrDefault(part, 0L);
    long total = ofAllTasks.addAndGet(more);
    if (more > 0 && total > heap.spareBytes()) {
      ofAllTasks.addAndGet(-more);
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          String.format(
              Locale.ROOT,
              "An owner needs at least %,d MB of heap for this run, and has %,d MB. Set -Xmx in NEARJOIN_JAVA_OPTS, or use the signature protocol.",
              Math.ceilDiv(heap.heapBytes() - heap.spareBytes() + total, 1 << 20),
              heap.heapBytes() >> 20));
    }
    held.put(part, bytes);
  }

  @Override
  public synchronized void close() {
    held.values().forEach(bytes -> ofAllTasks.addAndGet(-bytes));
    held.clear();
    closed = true;
  }
}
