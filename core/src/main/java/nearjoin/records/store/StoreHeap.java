package nearjoin.records.store;

import java.util.Locale;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Refuses writes while the heap still has room for a run and a compaction, which frees old
 * versions. A node that ran out would exit, and do so again at each start.
 *
 * @param reservedBytes for the index, and for the next run's lists of changes
 */
record StoreHeap(long reservedBytes) {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** What a node holds however few records it has. */
  private static final long FIXED_BYTES = 24 << 20;

  private static final int RUN_BYTES_PER_CHANGE = 32;

  /** Of what is not fixed. The rest is for requests, messages and a run's buffers. */
  private static final double SHARE_FOR_WRITES = 0.75;

  /** A full store must still be able to shrink. */
  private static final double SHARE_FOR_DELETIONS = 0.8;

  static StoreHeap of(LogIndex index) {
    return new StoreHeap(index.heapBytes() + RUN_BYTES_PER_CHANGE * index.mostChangedRecords());
  }

  /** An erasure always has room: each is one change, and ends in a compaction. */
  void requireRoomFor(Change change) {
    if (!change.isOnce()
        && neededBytes(change.isDelete() ? SHARE_FOR_DELETIONS : SHARE_FOR_WRITES) > HEAP_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          String.format(
              Locale.ROOT,
              "This office's records and their old versions fill its %,d MB of heap. Restart it with a larger -Xmx in NEARJOIN_JAVA_OPTS. Runs go on, and it drops old versions once no kept run needs them.",
              HEAP_BYTES >> 20));
    }
  }

  private long neededBytes(double share) {
    return FIXED_BYTES + Math.round((double) reservedBytes / share);
  }
}
