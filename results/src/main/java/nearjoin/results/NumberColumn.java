package nearjoin.results;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An immutable list of numbers in few bytes each. A page of them keeps its least, and each one's
 * excess over that in as many bytes as the largest needs. So ascending indexes and scores take a
 * byte or two, and a growing column is never copied.
 */
public final class NumberColumn {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final int NEAR_GUESS = 32;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Page[] pages;
  private final long[] leastOfPage;
  private final int size;

  /** Its bytes are padded, so that any number can be read as a whole long and then masked. */
  private record Page(long least, int width, long mask, byte[] bytes) {
    static Page of(long[] values, int count) {
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int at = 0; at < count; at++) {
        least = Math.min(least, values[at]);
        most = Math.max(most, values[at]);
      }
      int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(most - least), Byte.SIZE);
      byte[] bytes = new byte[count * width + Long.BYTES];
      for (int at = 0; at < count; at++) {
        LONGS.set(bytes, at * width, values[at] - least);
      }
      long mask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
      return new Page(least, width, mask, bytes);
    }

    long get(int at) {
      return least + ((long) LONGS.get(bytes, at * width) & mask);
    }
  }

  private NumberColumn(Page[] pages, int size) {
    this.pages = pages;
    this.size = size;
    leastOfPage = new long[Math.ceilDiv(size, PAGE_SIZE)];
    Arrays.setAll(leastOfPage, page -> pages[page].least());
  }

  public static NumberColumn of(LongStream numbers) {
    Builder column = new Builder();
    numbers.forEachOrdered(column::add);
    return column.build();
  }

  /** Sorts the array, and keeps each number once. */
  public static NumberColumn ascending(long[] numbers) {
    Arrays.sort(numbers);
    Builder column = new Builder();
    for (int at = 0; at < numbers.length; at++) {
      if (at == 0 || numbers[at] != numbers[at - 1]) {
        column.add(numbers[at]);
      }
    }
    return column.build();
  }

  public int size() {
    return size;
  }

  public long get(int index) {
    return pages[index >>> PAGE_BITS].get(index & (PAGE_SIZE - 1));
  }

  public int getInt(int index) {
    return (int) get(index);
  }

  public LongStream stream() {
    return range(0, size);
  }

  public LongStream range(int from, int to) {
    return IntStream.range(from, to).mapToLong(this::get);
  }

  /** In a strictly ascending column, the index of a number, or {@link RecordTable#ABSENT}. */
  public int indexOf(long number) {
    int index = firstAtLeast(number);
    return index < size && get(index) == number ? index : RecordTable.ABSENT;
  }

  /**
   * For a strictly ascending column. Within a page it starts where even gaps would put the number,
   * which misses the cache far less often than halving does.
   */
  public int firstAtLeast(long number) {
    int found = Arrays.binarySearch(leastOfPage, number);
    if (found >= -1) {
      return Math.max(0, found) << PAGE_BITS;
    }
    int at = -found - 2;
    Page page = pages[at];
    int count = Math.min(PAGE_SIZE, size - (at << PAGE_BITS));
    long end = at + 1 < leastOfPage.length ? leastOfPage[at + 1] : page.get(count - 1) + 1;
    double share = (double) (number - leastOfPage[at]) / (end - leastOfPage[at]);
    int guess = (int) Math.min(count - 1, share * count);
    int low = Math.max(0, guess - NEAR_GUESS);
    int high = Math.min(count - 1, guess + NEAR_GUESS);
    int from = page.get(low) < number ? low : 0;
    for (int to = page.get(high) >= number ? high : count; from < to; ) {
      int middle = (from + to) >>> 1;
      if (page.get(middle) < number) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return (at << PAGE_BITS) + from;
  }

  /**
   * Of some ascending numbers, the index of the first that is at least this one, or their count.
   */
  public static int firstAtLeast(long number, int count, IntToLongFunction ascending) {
    int from = 0;
    for (int to = count; from < to; ) {
      int middle = (from + to) >>> 1;
      if (ascending.applyAsLong(middle) < number) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  /** Takes the numbers in their order. */
  public static final class Builder {
    private final List<Page> pages = new ArrayList<>();
    private long[] open = new long[16];
    private int inOpen;

    public void add(long number) {
      if (inOpen == open.length) {
        makeRoom();
      }
      open[inOpen++] = number;
    }

    int size() {
      return Math.toIntExact((long) pages.size() * PAGE_SIZE + inOpen);
    }

    public NumberColumn build() {
      Page[] all = pages.toArray(new Page[pages.size() + 1]);
      all[pages.size()] = Page.of(open, inOpen);
      return new NumberColumn(all, size());
    }

    private void makeRoom() {
      if (inOpen < PAGE_SIZE) {
        open = Arrays.copyOf(open, 2 * inOpen);
      } else {
        pages.add(Page.of(open, inOpen));
        inOpen = 0;
      }
    }
  }
}
