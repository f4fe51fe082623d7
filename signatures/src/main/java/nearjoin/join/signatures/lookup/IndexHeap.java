package nearjoin.join.signatures.lookup;

import nearjoin.join.signatures.owner.OwnerHeap;

/** Counts in an owner's heap what its indexes keep there, though their rows lie in files. */
final class IndexHeap {
  /** A bit for whether a row counts, and the bounds of its tile. */
  private static final int ROWS_PER_BYTE = 4;

  private final OwnerHeap.Share share;
  private long rows;

  IndexHeap(OwnerHeap heap) {
    share = heap.share();
  }

  /** Throws {@code OVER_LIMIT}, and counts nothing, if further rows do not fit. */
  synchronized void add(long more) {
    share.holdIfItFits((rows + more) / ROWS_PER_BYTE, "the index of checks");
    rows += more;
  }
}
