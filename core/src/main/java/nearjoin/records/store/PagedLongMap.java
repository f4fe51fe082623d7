package nearjoin.records.store;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.ShortArrayList;
import com.carrotsearch.hppc.predicates.LongLongPredicate;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;

/**
 * A map for keys that lie close together, as versions do, in sorted pages. That takes 10 to 15
 * bytes an entry, where a hash table takes up to 64 while it grows. Not thread-safe.
 */
final class PagedLongMap {
  private static final int PAGE_BITS = 11;
  private static final long ENTRY_BYTES = 12;
  private static final long PAGE_BYTES = 200;

  private record Page(ShortArrayList places, LongArrayList values) {
    void forEach(long number, LongLongProcedure visitor) {
      for (var place : places) {
        visitor.apply(number << PAGE_BITS | place.value, values.get(place.index));
      }
    }

    int find(long key) {
      return Arrays.binarySearch(places.buffer, 0, places.size(), placeOf(key));
    }
  }

  private final LongObjectHashMap<Page> pages = new LongObjectHashMap<>();
  private final long absent;
  private long size;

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
      size++;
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

  void removeIf(LongLongPredicate unwanted) {
    for (long number : pages.keys().toArray()) {
      Page page = pages.remove(number);
      size -= page.places().size();
      page.forEach(
          number,
          (key, value) -> {
            if (!unwanted.apply(key, value)) {
              put(key, value);
            }
          });
    }
  }

  long size() {
    return size;
  }

  long heapBytes() {
    return ENTRY_BYTES * size + PAGE_BYTES * pages.size();
  }

  /** In no particular order. */
  void forEach(LongLongProcedure visitor) {
    for (var page : pages) {
      page.value.forEach(page.key, visitor);
    }
  }

  private static short placeOf(long key) {
    return (short) (key & ((1 << PAGE_BITS) - 1));
  }
}
