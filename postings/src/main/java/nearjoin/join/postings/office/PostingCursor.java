package nearjoin.join.postings.office;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import nearjoin.join.postings.filters.Posting;
import nearjoin.join.postings.filters.WideSketch;

/**
 * Walks some of a shard's postings in order of rank. It starts before the first.
 *
 * <p>Postings are sorted by key, so their profiles lie all over a file, and a round would spend
 * most of its time waiting for memory, one profile at a time. Java has no prefetch. So when a
 * batch's first profile is needed, a tight loop reads from all of them, and the waits overlap.
 */
final class PostingCursor {
  private static final int BATCH = 64;

  private final ShardPostings postings;
  private final IntUnaryOperator firstWantedFrom;
  private final int[] ranks = new int[BATCH];
  private final long[] packed = new long[BATCH];
  private final Profiles[] profiles = new Profiles[BATCH];
  private final int[] pointers = new int[BATCH];
  private int upcoming;
  private int size;
  private int at;
  private boolean located;

  /** Keeps the compiler from dropping reads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  PostingCursor(ShardPostings postings, BitSet wanted) {
    this(postings, wanted::nextSetBit);
  }

  PostingCursor(ShardPostings postings, int from, int to) {
    this(postings, rank -> Math.max(rank, from) < to ? Math.max(rank, from) : -1);
  }

  private PostingCursor(ShardPostings postings, IntUnaryOperator firstWantedFrom) {
    this.postings = postings;
    this.firstWantedFrom = firstWantedFrom;
    this.upcoming = firstWantedFrom.applyAsInt(0);
  }

  boolean next() {
    return ++at < size || nextBatch();
  }

  int rank() {
    return ranks[at];
  }

  int key() {
    return ShardPostings.keyOf(packed[at]);
  }

  int lead() {
    return profiles().lead(pointers[at]);
  }

  Posting posting() {
    return profiles().posting(pointers[at]);
  }

  long sequence() {
    return profiles().sequence(pointers[at]);
  }

  WideSketch wideSketch() {
    return profiles().wideSketch(pointers[at]);
  }

  private boolean nextBatch() {
    for (size = 0; size < BATCH && upcoming >= 0; size++) {
      ranks[size] = upcoming;
      upcoming = firstWantedFrom.applyAsInt(upcoming + 1);
    }
    for (int i = 0; i < size; i++) {
      packed[i] = postings.packed(ranks[i]);
    }
    at = 0;
    located = false;
    return size > 0;
  }

  private Profiles profiles() {
    if (!located) {
      locateBatch();
    }
    return profiles[at];
  }

  private void locateBatch() {
    for (int i = 0; i < size; i++) {
      IndexSegment layer = postings.layerOf((int) packed[i]);
      profiles[i] = layer.profiles();
      pointers[i] = (int) packed[i] - layer.firstPointer();
    }
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += profiles[i].touch(pointers[i]);
    }
    touched = sum;
    located = true;
  }
}
