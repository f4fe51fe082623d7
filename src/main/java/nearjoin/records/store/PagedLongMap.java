package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.ShortArrayList;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;

/**
 * A map for keys that lie close together, as versions do, in sorted pages. That takes 10 to 15
 * bytes an entry, where a hash table takes up to 64 while it grows, and a compaction holds two. Not
 * thread-safe.
 */
final class PagedLongMap {
  private static final int PAGE_BITS = 11;

  private record Page(ShortArrayList places, LongArrayList values) {
    int find(long key) {
      return Arrays.binarySearch(places.buffer, 0, places.size(), placeOf(key));
    }
  }

  private final LongObjectHashMap<Page> pages = new LongObjectHashMap<>();
  private final long absent;

  /** {@code absent} is what a key without an entry gives. */
  PagedLongMap(long absent) {
    this.absent = absent;
  }

  void put(long key, long value) {
    Page page = pages.get(key >>> PAGE_BITS);
    if (page == null) {
      page = new Page(new ShortArrayList(), new LongArrayList());
      pages.put(key >>> PAGE_BITS, page);
    }
    int at = page.find(key);
    if (at >= 0) {
      page.values().set(at, value);
    } else {
      page.places().insert(~at, placeOf(key));
      page.values().insert(~at, value);
    }
  }

  long get(long key) {
    Page page = pages.get(key >>> PAGE_BITS);
    if (page == null) {
      return absent;
    }
    int at = page.find(key);
    return at < 0 ? absent : page.values().get(at);
  }

  /** In no particular order. */
  void forEach(LongLongProcedure visitor) {
    for (var page : pages) {
      for (var place : page.value.places()) {
        visitor.apply(page.key << PAGE_BITS | place.value, page.value.values().get(place.index));
      }
    }
  }

  private static short placeOf(long key) {
    return (short) (key & ((1 << PAGE_BITS) - 1));
  }
}
