package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Up to 128 rows, transposed: for each rank, one bit for each row that has it. Adding up the
 * columns of a probe's ranks then counts its common ranks with 64 rows at a time. Ranks may share a
 * column, and a probe's repeats all count, so a count is never too low. Reused.
 */
final class BitMatrix {
  static final int WORDS = 2;
  static final int ROWS = WORDS * Long.SIZE;

  /** What {@link #filter} counts up to. */
  static final int FILTER_COUNT = 4;

  /** What {@link #atLeast} counts up to. */
  static final int MOST_COUNT = 128;

  private final long[] offices;
  private long[] columns = {};

  /** The rows with two or more ranks in a column. Only those of known ranks are kept right. */
  private long[] doubles = {};

  private int mask;
  private final int[] addresses = new int[ROWS];
  private char[] data = {};
  private int count;
  private final long[] present = new long[WORDS];

  /** What the last call of {@link #filter} let pass. */
  final long[] hits = new long[WORDS];

  BitMatrix(int officeCount) {
    offices = new long[officeCount * WORDS];
  }

  /** Holds the ranks that these rows have not passed, other than those known to be common. */
  void load(SortedRows rows, int[] indexes, int from, int to, CommonRanks common) {
    count = to - from;
    data = rows.data;
    int longest = 0;
    for (int i = 0; i < count; i++) {
      addresses[i] = rows.addresses[indexes[from + i]];
      longest = Math.max(longest, Row.length(data, addresses[i]));
    }
    clear(Math.clamp(Integer.highestOneBit(longest) * 128L, 1 << 9, 1 << 14));
    char[] known = common.ranks();
    for (int i = common.passed(); i < known.length; i++) {
      Arrays.fill(doubles, column(known[i]), column(known[i]) + WORDS, 0);
    }
    for (int i = 0; i < count; i++) {
      insert(i, rows.passed[indexes[from + i]]);
    }
    for (int i = common.passed(); i < known.length; i++) {
      System.arraycopy(doubles, column(known[i]), columns, column(known[i]), WORDS);
    }
  }

  /** Must follow each {@link #load}, while its rows are still in place. */
  void unload() {
    for (int i = 0; i < count; i++) {
      offices[Row.office(data, addresses[i]) * WORDS + (i >>> 6)] = 0;
    }
  }

  int address(int word, int bit) {
    return addresses[word * Long.SIZE + bit];
  }

  /**
   * Finds the first probe that some row of another office shares {@code needed} ranks with, of
   * those before position {@code end}. It gives up at a probe with too many skips.
   *
   * @param needed at most {@link #FILTER_COUNT}
   * @return the probe's index, or -1
   */
  int filter(SortedRows probes, int from, int to, int mostSkips, int end, int needed) {
    char[] ranks = probes.data;
    long[] bits = columns;
    int columnMask = mask;
    // The count starts at four less what is needed, so that a row passes at its second carry.
    long startOnes = needed % 2 == 0 ? 0 : -1;
    long startTwos = needed <= 2 ? -1 : 0;
    long startFours = needed <= 0 ? -1 : 0;
    for (int probe = from; probe < to && probes.skips[probe] <= mostSkips; probe++) {
      int at = probes.addresses[probe];
      long ones0 = startOnes;
      long ones1 = startOnes;
      long twos0 = startTwos;
      long twos1 = startTwos;
      long fours0 = startFours;
      long fours1 = startFours;
      for (int i = at + probes.passed[probe], last = at + end; i < last; i += 2) {
        int a = (ranks[i] & columnMask) * WORDS;
        int b = (ranks[i + 1] & columnMask) * WORDS;
        long either = bits[a] ^ bits[b];
        long carry = (bits[a] & bits[b]) | (ones0 & either);
        ones0 ^= either;
        fours0 |= twos0 & carry;
        twos0 |= carry;
        either = bits[a + 1] ^ bits[b + 1];
        carry = (bits[a + 1] & bits[b + 1]) | (ones1 & either);
        ones1 ^= either;
        fours1 |= twos1 & carry;
        twos1 |= carry;
      }
      if ((fours0 | fours1) != 0) {
        int office = Row.office(ranks, at) * WORDS;
        hits[0] = fours0 & present[0] & ~offices[office];
        hits[1] = fours1 & present[1] & ~offices[office + 1];
        if ((hits[0] | hits[1]) != 0) {
          return probe;
        }
      }
    }
    return -1;
  }

  /**
   * The rows of one word that have {@code needed} of these ranks, from 1 to {@link #MOST_COUNT}.
   */
  long atLeast(int word, char[] ranks, int from, int to, int needed) {
    long start = (long) MOST_COUNT - needed;
    long bit0 = -(start & 1);
    long bit1 = -(start >>> 1 & 1);
    long bit2 = -(start >>> 2 & 1);
    long bit3 = -(start >>> 3 & 1);
    long bit4 = -(start >>> 4 & 1);
    long bit5 = -(start >>> 5 & 1);
    long bit6 = -(start >>> 6 & 1);
    long reached = 0;
    for (int i = from; i < to; i += 2) {
      long a = columns[column(ranks[i]) + word];
      long b = i + 1 < to ? columns[column(ranks[i + 1]) + word] : 0;
      long carry1 = (a & b) | (bit0 & (a ^ b));
      long carry2 = bit1 & carry1;
      long carry3 = bit2 & carry2;
      long carry4 = bit3 & carry3;
      long carry5 = bit4 & carry4;
      long carry6 = bit5 & carry5;
      reached |= bit6 & carry6;
      bit0 ^= a ^ b;
      bit1 ^= carry1;
      bit2 ^= carry2;
      bit3 ^= carry3;
      bit4 ^= carry4;
      bit5 ^= carry5;
      bit6 ^= carry6;
    }
    return reached;
  }

  private void insert(int row, int passed) {
    int at = addresses[row];
    int word = row >>> 6;
    long bit = 1L << row;
    present[word] |= bit;
    offices[Row.office(data, at) * WORDS + word] |= bit;
    for (int i = at + passed, end = at + Row.length(data, at); i < end; i++) {
      int index = column(data[i]) + word;
      doubles[index] |= columns[index] & bit;
      columns[index] |= bit;
    }
  }

  private void clear(int columnCount) {
    mask = columnCount - 1;
    if (columns.length < columnCount * WORDS) {
      columns = new long[columnCount * WORDS];
      doubles = new long[columnCount * WORDS];
    }
    Arrays.fill(columns, 0, columnCount * WORDS, 0);
    Arrays.fill(present, 0);
  }

  private int column(int rank) {
    return (rank & mask) * WORDS;
  }
}
