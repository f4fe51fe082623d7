package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.MatrixMemory.BITS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROW_MASK;
import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;
import static nearjoin.join.signatures.cell.search.Symbols.COLUMN_MASK;

/**
 * Held rows in order of size, transposed: for each column, a bit for each <em>lane</em> that has a
 * symbol of it. A lane is one row, or a few of one size laid over each other: see {@link Folds}.
 * Neighbouring lanes are in different words, so that no write waits for the one before. The rows of
 * one size are a <em>run</em>. Reused.
 */
final class KeyMatrix {
  static final int LANES = WORDS * Long.SIZE;
  static final int MOST_ROWS = LANES * Folds.MOST;

  /** A run's last lane is seldom full. */
  private static final int FULL_LANES = LANES - LANES / 16;

  int rows;
  int fold;
  int runs;
  final int[] runSizes = new int[LANES];

  /** Each run's first row, and then the number of rows. */
  final int[] runStarts = new int[LANES + 1];

  /** Each row's lane, and then the number of lanes. */
  final int[] lanes = new int[MOST_ROWS + 1];

  /** Each lane's first row, and then the number of rows. */
  final int[] laneStarts = new int[LANES + 1];

  /** Takes as many of the first rows as fit. It folds no more than saves a matrix. */
  void take(long[] entries, int from, int to, int mostFold) {
    int matrices = Math.ceilDiv(to - from, FULL_LANES * mostFold);
    fold = to - from <= LANES ? 1 : Math.ceilDiv(to - from, FULL_LANES * matrices);
    int run = 0;
    int start = from;
    for (int free = LANES; start < to && free > 0; run++) {
      int end = KeyEntry.endOfSize(entries, start, Math.min(to, start + free * fold));
      runSizes[run] = KeyEntry.size(entries[start]);
      runStarts[run] = start - from;
      free -= (end - start + fold - 1) / fold;
      start = end;
    }
    runs = run;
    rows = start - from;
    runStarts[run] = rows;
  }

  /**
   * @param firstRow where the rows that it has taken are gathered
   * @param padding what a probe's padding finds: 0, or -1 to count as common
   */
  void load(int firstRow, int stride, long padding, int slot) {
    dealLanes();
    MatrixMemory.fill(slot, Symbols.COLUMNS * WORDS, 0);
    fill(slot, firstRow, rows, stride, lanes);
    MatrixMemory.fill(slot, WORDS, padding);
  }

  static int lane(int word, int bit) {
    return bit * WORDS + word;
  }

  private void dealLanes() {
    int lane = -1;
    for (int run = 0; run < runs; run++) {
      for (int row = runStarts[run], end = runStarts[run + 1], next = row; row < end; row++) {
        if (row == next) {
          laneStarts[++lane] = row;
          next += fold;
        }
        lanes[row] = lane;
      }
    }
    laneStarts[++lane] = rows;
    lanes[rows] = lane;
  }

  private static void fill(int slot, int firstRow, int count, int stride, int[] lanes) {
    for (int row = 0, start = firstRow; row < count; row++, start += stride) {
      int base = MatrixMemory.base(slot, lanes[row]);
      long bit = 1L << (lanes[row] >>> ProbeFilter.WORD_BITS);
      int from = start;
      int end =
          start
              + PackedRows.symbols(
                  MatrixMemory.ROWS, (start + stride - PackedRows.FOOTER) & ROW_MASK);
      do {
        int at = from & ROW_MASK;
        BITS[base + (MatrixMemory.ROWS[at] & COLUMN_MASK)] |= bit;
        BITS[base + (MatrixMemory.ROWS[at + 1] & COLUMN_MASK)] |= bit;
        BITS[base + (MatrixMemory.ROWS[at + 2] & COLUMN_MASK)] |= bit;
        BITS[base + (MatrixMemory.ROWS[at + 3] & COLUMN_MASK)] |= bit;
        from += ProbeFilter.STEP;
      } while (Integer.compareUnsigned(from, end) < 0);
    }
  }
}
