package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.ShortArrayList;
import java.util.Arrays;

/**
 * The write that ended each dead version, in sorted pages. That takes 10 to 15 bytes a death, where
 * a hash table takes up to 64 while it grows, and a compaction holds two. Not thread-safe.
 */
final class DeathsByVersion {
  private static final int PAGE_BITS = 11;

  private record Page(ShortArrayList versions, LongArrayList endingWrites) {
    int find(long version) {
      return Arrays.binarySearch(versions.buffer, 0, versions.size(), (short) version);
    }
  }

  private final LongObjectHashMap<Page> pages = new LongObjectHashMap<>();

  /** A version dies only once. */
  void put(long version, long endingWrite) {
    Page page = pages.get(version >>> PAGE_BITS);
    if (page == null) {
      page = new Page(new ShortArrayList(), new LongArrayList());
      pages.put(version >>> PAGE_BITS, page);
    }
    int at = ~page.find(version);
    page.versions().insert(at, (short) version);
    page.endingWrites().insert(at, endingWrite);
  }

  /** The greatest number for a version that is alive. */
  long get(long version) {
    Page page = pages.get(version >>> PAGE_BITS);
    if (page == null) {
      return Long.MAX_VALUE;
    }
    int at = page.find(version);
    return at < 0 ? Long.MAX_VALUE : page.endingWrites().get(at);
  }
}
