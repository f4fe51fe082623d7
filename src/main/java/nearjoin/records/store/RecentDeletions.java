package nearjoin.records.store;

import com.carrotsearch.hppc.LongHashSet;

/**
 * The ids that were deleted last. A few quick runs let a compaction drop a deletion from the log,
 * while a create from before it may still be on its way. Not thread-safe.
 */
final class RecentDeletions {
  /** At least so many are remembered, in two tables of 512 KB. */
  static final int REMEMBERED_IDS = 48_000;

  private LongHashSet recent = new LongHashSet();
  private LongHashSet older = new LongHashSet();

  void add(String id) {
    if (recent.size() == REMEMBERED_IDS) {
      older = recent;
      recent = new LongHashSet();
    }
    recent.add(Fence.hash(id));
  }

  boolean contains(String id) {
    long hash = Fence.hash(id);
    return recent.contains(hash) || older.contains(hash);
  }
}
