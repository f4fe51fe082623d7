package nearjoin.audit;

import java.util.Arrays;

/**
 * Many counters, stored as one plane for each of their bits, so that a word adds 64 of them at
 * once. For one thread.
 */
public final class BitSlicedCounts {
  /** Takes one counter's value. */
  public interface Sink {
    void accept(int counter, int count);
  }

  private final long[][] planes;

  /** A row waits at each plane for a second one, since a carry-save adder takes two at a time. */
  private final long[][] waiting;

  private final long[] zeros;
  private long[] carry;
  private int rows;
  private int bits;

  BitSlicedCounts(int counters) {
    int words = Math.ceilDiv(counters, Long.SIZE);
    planes = new long[Integer.SIZE][words];
    waiting = new long[Integer.SIZE][words];
    zeros = new long[words];
    carry = new long[words];
  }

  /** A row has one bit for each counter. */
  long[] newRow() {
    return zeros.clone();
  }

  /** Starts again, for so many additions at most. */
  void clear(int most) {
    rows = 0;
    bits = Integer.SIZE - Integer.numberOfLeadingZeros(most);
    for (int bit = 0; bit < bits; bit++) {
      Arrays.fill(planes[bit], 0);
    }
  }

  void add(long[] row) {
    System.arraycopy(row, 0, carry, 0, row.length);
    int bit = 0;
    for (; (rows >>> bit & 1) == 1; bit++) {
      addTo(planes[bit], waiting[bit], carry);
    }
    long[] free = waiting[bit];
    waiting[bit] = carry;
    carry = free;
    rows++;
  }

  void raise(int counter) {
    long mask = 1L << counter;
    for (int bit = 0; mask != 0; bit++) {
      long before = planes[bit][counter / Long.SIZE];
      planes[bit][counter / Long.SIZE] = before ^ mask;
      mask &= before;
    }
  }

  /** Takes a least count from 1 to the number of additions that it was cleared for. */
  void forEachFrom(int least, Sink sink) {
    Arrays.fill(carry, 0);
    for (int bit = 0; bit < bits; bit++) {
      addTo(planes[bit], (rows >>> bit & 1) == 1 ? waiting[bit] : zeros, carry);
    }
    rows = 0;
    for (int word = 0; word < zeros.length; word++) {
      long reached = -1;
      for (int bit = 0; bit < bits; bit++) {
        long plane = planes[bit][word];
        reached = (least >>> bit & 1) == 1 ? reached & plane : reached | plane;
      }
      for (; reached != 0; reached &= reached - 1) {
        int counter = word * Long.SIZE + Long.numberOfTrailingZeros(reached);
        sink.accept(counter, countOf(counter));
      }
    }
  }

  private int countOf(int counter) {
    int count = 0;
    for (int bit = 0; bit < bits; bit++) {
      count |= (int) (planes[bit][counter / Long.SIZE] >>> counter & 1) << bit;
    }
    return count;
  }

  private static void addTo(long[] plane, long[] row, long[] carry) {
    for (int word = 0; word < plane.length; word++) {
      long held = plane[word];
      long added = row[word];
      long carried = carry[word];
      plane[word] = held ^ added ^ carried;
      carry[word] = (held & added) | ((held ^ added) & carried);
    }
  }
}
