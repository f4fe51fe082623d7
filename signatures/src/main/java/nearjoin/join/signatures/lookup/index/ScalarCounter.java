package nearjoin.join.signatures.lookup.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** Adds whole columns at a time, in loops that the compiler may turn into vector instructions. */
final class ScalarCounter implements ColumnCounter {
  private final int[] numbers;
  private final long[][] columns;
  private final long[] neededByWord;
  private final long[] reached;
  private final long[] zeros;

  ScalarCounter(int[] numbers, int words) {
    this.numbers = numbers;
    columns = new long[numbers.length][words];
    neededByWord = new long[words];
    reached = new long[words];
    zeros = new long[words];
  }

  @Override
  public long[] rowsWithEnough(MemorySegment strip, int count, int[] needed) {
    int words = reached.length;
    for (int i = 0; i < count; i++) {
      long from = (long) numbers[i] * words * Long.BYTES;
      MemorySegment.copy(strip, ValueLayout.JAVA_LONG, from, columns[i], 0, words);
    }
    for (int word = 0; word < words; word++) {
      neededByWord[word] = needed[word / TILE_WORDS];
    }
    Arrays.fill(reached, -1L);
    // Each round adds up the bits of one weight, and leaves their carries for the next.
    for (int digit = 0, left = count; left > 0; digit++, left /= 2) {
      for (int i = 1; i < left; i += 2) {
        long[] carry = columns[digit + i];
        add(columns[digit], carry, i + 1 < left ? columns[digit + i + 1] : zeros);
        columns[digit + i] = columns[digit + 1 + i / 2];
        columns[digit + 1 + i / 2] = carry;
      }
      compare(columns[digit], neededByWord, digit, reached);
    }
    return reached;
  }

  /** A full adder, which leaves the carry in place of the second term. */
  private static void add(long[] sum, long[] second, long[] third) {
    for (int i = 0; i < sum.length; i++) {
      long a = sum[i];
      long b = second[i];
      long c = third[i];
      sum[i] = a ^ b ^ c;
      second[i] = (a & b) | ((a ^ b) & c);
    }
  }

  /** From the lowest digit up, a higher digit decides unless it is equal. */
  private static void compare(long[] counted, long[] needed, int digit, long[] reached) {
    for (int i = 0; i < counted.length; i++) {
      long unneeded = ((needed[i] >>> digit) & 1) - 1;
      reached[i] = (reached[i] & counted[i]) | (unneeded & (reached[i] | counted[i]));
    }
  }
}
