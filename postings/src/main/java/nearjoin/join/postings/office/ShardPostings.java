package nearjoin.join.postings.office;

import java.nio.LongBuffer;
import java.util.BitSet;

/**
 * An office's postings in one shard, by rank. Each is a long: its key, above a pointer into the
 * {@link Profiles}. Those only grow, so a key's postings are in order of age.
 */
final class ShardPostings {
  private final IndexSegment settledLayer;
  private final IndexSegment recentLayer;
  private final LongBuffer settled;
  private final LongBuffer recent;
  private final Interleaving ranks;

  ShardPostings(IndexSegment settledLayer, IndexSegment recentLayer, int shard) {
    this.settledLayer = settledLayer;
    this.recentLayer = recentLayer;
    this.settled = settledLayer.postings(shard);
    this.recent = recentLayer.postings(shard);
    this.ranks = new Interleaving(settled, recent);
  }

  static long pack(int key, int pointer) {
    return ((long) key << Integer.SIZE) | pointer;
  }

  static int keyOf(long packed) {
    return (int) (packed >>> Integer.SIZE);
  }

  int size() {
    return settled.capacity() + recent.capacity();
  }

  /** The ranks of the postings whose pointer is this or later. */
  BitSet from(int firstPointer) {
    BitSet found = ranks.recentRanks();
    if (firstPointer < recentLayer.firstPointer()) {
      found.set(0, size());
    }
    for (int rank = found.nextSetBit(0); firstPointer > 0 && rank >= 0; ) {
      found.set(rank, (int) packed(rank) >= firstPointer);
      rank = found.nextSetBit(rank + 1);
    }
    return found;
  }

  /** The rank of the first posting that is not below this packed one. */
  int search(long posting) {
    return Interleaving.countBelow(settled, posting, 0)
        + Interleaving.countBelow(recent, posting, 0);
  }

  long packed(int rank) {
    int recentBefore = ranks.recentBefore(rank);
    return ranks.isRecent(rank) ? recent.get(recentBefore) : settled.get(rank - recentBefore);
  }

  IndexSegment layerOf(int pointer) {
    return pointer < recentLayer.firstPointer() ? settledLayer : recentLayer;
  }
}
