package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.MatrixMemory.ROWS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROW_MASK;

import java.util.Arrays;

/**
 * The first symbols of one gathered row, against which others are counted. Each row in turn has a
 * bit of its own, so the table is seldom cleared. Symbols are read four at a time, and so a count
 * may be too high.
 */
final class SymbolMarks {
  /** A count of any row's symbols still fits above this bit. */
  private static final int LAST_BIT = 56;

  private final long[] marks = new long[Symbols.COUNT];
  private int bit;
  private int first;
  private int next;

  void begin(int start) {
    if (++bit > LAST_BIT) {
      Arrays.fill(marks, 0);
      bit = 0;
    }
    first = start;
    next = start;
  }

  /** Marks so many of the row's symbols, unless more are marked already. */
  void mark(int symbols) {
    long own = 1L << bit;
    for (; Integer.compareUnsigned(next, first + symbols) < 0; next += 4) {
      int at = next & ROW_MASK;
      marks[Symbols.ofCode(ROWS[at])] |= own;
      marks[Symbols.ofCode(ROWS[at + 1])] |= own;
      marks[Symbols.ofCode(ROWS[at + 2])] |= own;
      marks[Symbols.ofCode(ROWS[at + 3])] |= own;
    }
    // That is the padding's.
    marks[0] = 0;
  }

  /** How many of another row's first symbols are marked. */
  int count(int start, int symbols) {
    long own = 1L << bit;
    long sum = 0;
    for (int from = start; Integer.compareUnsigned(from, start + symbols) < 0; from += 4) {
      int at = from & ROW_MASK;
      sum +=
          (marks[Symbols.ofCode(ROWS[at])] & own)
              + (marks[Symbols.ofCode(ROWS[at + 1])] & own)
              + (marks[Symbols.ofCode(ROWS[at + 2])] & own)
              + (marks[Symbols.ofCode(ROWS[at + 3])] & own);
    }
    return (int) (sum >>> bit);
  }
}
