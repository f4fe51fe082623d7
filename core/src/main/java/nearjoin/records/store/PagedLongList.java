package nearjoin.records.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A list that grows without copying, and needs no large array. Not thread-safe. */
final class PagedLongList {
  private static final int PAGE = 1 << 10;

  private final List<long[]> pages = new ArrayList<>();

  /** The place of the first value in the first page. */
  private int start;

  private int size;

  int size() {
    return size;
  }

  long heapBytes() {
    return (long) Long.BYTES * PAGE * pages.size();
  }

  void add(long value) {
    if (start + size == pages.size() * PAGE) {
      pages.add(new long[PAGE]);
    }
    set(size++, value);
  }

  long get(int index) {
    int at = start + Objects.checkIndex(index, size);
    return pages.get(at / PAGE)[at % PAGE];
  }

  void set(int index, long value) {
    int at = start + Objects.checkIndex(index, size);
    pages.get(at / PAGE)[at % PAGE] = value;
  }

  void removeFirst(int count) {
    pages.subList(0, (start + count) / PAGE).clear();
    start = (start + count) % PAGE;
    size -= count;
  }
}
