package nearjoin.join.signatures.leader;

import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.IdAnswers;
import nearjoin.results.ResultHeap;
import org.jspecify.annotations.Nullable;

/**
 * Counts what the leader is told, as it arrives, by the heap that it will take to publish. A run
 * that cannot fit then fails, before it ends the node. Safe for many threads.
 */
final class HeapBudget {
  private static final String WHAT = "The pairs and clusters found so far";

  /** The sizes of {@link ResultHeap} include an id and digest that code to this, as with a UUID. */
  private static final int USUAL_ID_BYTES = 28;

  private final ResultHeap heap;
  private long held;
  private long arriving;
  private @Nullable NearjoinException refusal;

  /** What one call has received. It counts until it is closed, when the accounts take it over. */
  final class Arrival implements AutoCloseable {
    private long bytes;

    /** Throws, and so will the next {@link HeapBudget#require}, if these do not fit as well. */
    void add(long more) {
      synchronized (HeapBudget.this) {
        requireRoomFor(more);
        bytes += more;
        arriving += more;
      }
    }

    /** The same, without counting them. */
    void requireRoomFor(long more) {
      synchronized (HeapBudget.this) {
        try {
          heap.require(held + arriving + more, WHAT);
        } catch (NearjoinException e) {
          refusal = e;
          throw e;
        }
      }
    }

    @Override
    public void close() {
      synchronized (HeapBudget.this) {
        arriving -= bytes;
      }
    }
  }

  HeapBudget(ResultHeap heap) {
    this.heap = heap;
  }

  Arrival arrival() {
    return new Arrival();
  }

  /** Throws {@code OVER_LIMIT} if the accounts, or anything on its way to them, did not fit. */
  synchronized void require(long accountsBytes) {
    if (refusal != null) {
      throw refusal;
    }
    held = accountsBytes;
    heap.require(held, WHAT);
  }

  /** While a page is decoded. Each version is a block's member, or at least half of a pair. */
  static long leastFor(int versions) {
    return ResultHeap.bytesFor(versions / 2, 0);
  }

  static long bytesFor(FoundPage page) {
    return ResultHeap.bytesForScratch(page.pairs().size())
        + ResultHeap.bytesFor(0, page.groups().stream().mapToLong(group -> group.length).sum());
  }

  /** Until they are in a scratch file, and beyond what their pairs were counted with. */
  static long bytesFor(IdAnswers ids) {
    return Math.max(0, ids.code().length - (long) USUAL_ID_BYTES * ids.count());
  }
}
