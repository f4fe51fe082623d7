package nearjoin.results;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * An immutable list of numbers in few bytes each. A page of them keeps its least, and each one's
 * excess over that in as many bytes as the largest needs. So ascending indexes and scores take a
 * byte or two, and a growing column is never copied.
 */
public final class NumberColumn {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Page[] pages;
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
  }

  int size() {
    return size;
  }

  long get(int index) {
    return pages[index >>> PAGE_BITS].get(index & (PAGE_SIZE - 1));
  }

  int getInt(int index) {
    return (int) get(index);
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

  static final class Builder {
    private final List<Page> pages = new ArrayList<>();
    private long[] open = new long[16];
    private int inOpen;

    void add(long number) {
      if (inOpen == open.length) {
        makeRoom();
      }
      open[inOpen++] = number;
    }

    int size() {
      return Math.toIntExact((long) pages.size() * PAGE_SIZE + inOpen);
    }

    NumberColumn build() {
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
