package nearjoin.join.signatures.lookup.index;

import java.util.Arrays;

/**
 * Counts, for many rows at once, in how many of some columns each has its bit. Each loop is small
 * enough for the compiler to turn into vector instructions. For one thread.
 */
final class ColumnCounter {
  /** The caller fills these. Counting overwrites and reorders them. */
  final long[][] columns;

  /** For each word, the count that its 64 rows must reach. */
  final long[] needed;

  private final long[] reached;
  private final long[] zeros;

  ColumnCounter(int mostColumns, int words) {
    columns = new long[mostColumns][words];
    needed = new long[words];
    reached = new long[words];
    zeros = new long[words];
  }

  /** The rows that have enough of the first so many columns. None may need more than all. */
  long[] rowsWithEnough(int count) {
    Arrays.fill(reached, -1L);
    // Each round adds up the bits of one weight, and leaves their carries for the next.
    for (int digit = 0, left = count; left > 0; digit++, left /= 2) {
      for (int i = 1; i < left; i += 2) {
        long[] carry = columns[digit + i];
        add(columns[digit], carry, i + 1 < left ? columns[digit + i + 1] : zeros);
        columns[digit + i] = columns[digit + 1 + i / 2];
        columns[digit + 1 + i / 2] = carry;
      }
      compare(columns[digit], needed, digit, reached);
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
