package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * A few hundred rows, transposed: for each rank, one bit for each row that has it. Adding up the
 * columns of a probe's ranks then counts its common ranks with all rows at once. Ranks may share a
 * column, and a probe's repeats all count, so a count is never too low. Reused.
 */
final class BitMatrix {
  /** What {@link #atLeast} counts up to. */
  static final int MOST_COUNT = 128;

  /** The longs in a column. */
  final int words;

  private final long[] offices;
  long[] columns = {};

  /** The rows with two or more ranks in a column. Only those of known ranks are kept right. */
  private long[] doubles = {};

  int mask;
  private final int[] addresses;
  char[] data = {};

  /** The lowest of the rows' last ranks. */
  int firstEnd;

  private int count;
  private int firstRow;
  private int endRow;

  /** What the last call of a {@link CountFilter} let pass. */
  final long[] hits;

  BitMatrix(int words, int officeCount) {
    this.words = words;
    addresses = new int[words * Long.SIZE];

    hits = new long[words];
    offices = new long[officeCount * words];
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
    clear(Math.clamp(Integer.highestOneBit(longest) * 64L, 1 << 9, 1 << 14));
    char[] known = common.ranks();
    for (int i = common.passed(); i < known.length; i++) {
      Arrays.fill(doubles, column(known[i]), column(known[i]) + words, 0);
    }
    for (int i = 0; i < count; i++) {
      insert(i, rows.firstRanks[indexes[from + i]]);
    }
    for (int i = common.passed(); i < known.length; i++) {
      System.arraycopy(doubles, column(known[i]), columns, column(known[i]), words);
    }
  }

  /** Must follow each {@link #load}, while its rows are still in place. */
  void unload() {
    for (int i = 0; i < count; i++) {
      offices[Row.office(data, addresses[i]) * words + (i >>> 6)] = 0;
    }
  }

  int address(int word, int bit) {
    return addresses[word * Long.SIZE + bit];
  }

  /** The range of rows that can be hits. */
  void restrict(int first, int end) {
    firstRow = first;
    endRow = end;
  }

  /** Drops the hits that are of this office or outside the range. Returns whether any are left. */
  boolean keepOtherOffices(int office) {
    long any = 0;
    for (int word = 0; word < words; word++) {
      hits[word] &= rowsBelow(endRow, word) & ~rowsBelow(firstRow, word);
      hits[word] &= ~offices[office * words + word];
      any |= hits[word];
    }
    return any != 0;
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

  private void insert(int row, int firstRank) {
    char[] ranks = data;
    long[] bits = columns;
    int at = addresses[row];
    int word = row >>> 6;
    int shift = Integer.numberOfTrailingZeros(words);
    int columnMask = mask;
    long bit = 1L << row;
    firstEnd = Math.min(firstEnd, Row.lastRank(ranks, at));
    offices[Row.office(ranks, at) * words + word] |= bit;
    for (int i = firstRank, end = at + Row.length(ranks, at); i < end; i++) {
      int index = ((ranks[i] & columnMask) << shift) + word;
      if ((bits[index] & bit) != 0) {
        doubles[index] |= bit;
      }
      bits[index] |= bit;
    }
  }

  private void clear(int columnCount) {
    mask = columnCount - 1;
    if (columns.length < columnCount * words) {
      columns = new long[columnCount * words];
      doubles = new long[columnCount * words];
    }
    Arrays.fill(columns, 0, columnCount * words, 0);
    firstEnd = Integer.MAX_VALUE;
  }

  private static long rowsBelow(int row, int word) {
    int bits = Math.max(0, row - word * Long.SIZE);
    return bits >= Long.SIZE ? -1 : (1L << bits) - 1;
  }

  private int column(int rank) {
    return (rank & mask) * words;
  }
}
