package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.MatrixMemory.BITS;
import static nearjoin.join.signatures.cell.search.MatrixMemory.ROW_MASK;
import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;
import static nearjoin.join.signatures.cell.search.Symbols.COLUMN_MASK;

/**
 * A few hundred held rows in order of size, transposed: for each column, a bit for each row that
 * has a symbol of it. Neighbouring rows are in different words, so that no write waits for the one
 * before. The rows of one size are a <em>run</em>. Reused.
 */
final class KeyMatrix {
  static final int ROWS = WORDS * Long.SIZE;

  int runs;
  final int[] runSizes = new int[ROWS];
  final int[] runStarts = new int[ROWS + 1];

  /**
   * @param firstRow where the rows are gathered
   * @param padding what a probe's padding finds: 0, or -1 to count as common
   */
  void load(KeyEntries held, int firstRow, int stride, long padding, int slot) {

    findRuns(held.entries(), held.from(), held.count());
    MatrixMemory.fill(slot, Symbols.COLUMNS * WORDS, 0);
    fill(slot, firstRow, held.count(), stride);
    MatrixMemory.fill(slot, WORDS, padding);
  }

  static int row(int word, int bit) {
    return bit * WORDS + word;
  }

  private void findRuns(long[] entries, int from, int count) {
    int run = 0;
    for (int start = 0; start < count; run++) {
      runSizes[run] = KeyEntry.size(entries[from + start]);
      runStarts[run] = start;
      start = KeyEntry.endOfSize(entries, from + start, from + count) - from;
    }
    runs = run;
    runStarts[run] = count;
  }

  private static void fill(int slot, int firstRow, int count, int stride) {
    for (int row = 0, start = firstRow; row < count; row++, start += stride) {
      int base = MatrixMemory.base(slot, row);
      long bit = 1L << (row >>> ProbeFilter.WORD_BITS);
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
        BITS[base + (MatrixMemory.ROWS[at + 4] & COLUMN_MASK)] |= bit;
        BITS[base + (MatrixMemory.ROWS[at + 5] & COLUMN_MASK)] |= bit;
        BITS[base + (MatrixMemory.ROWS[at + 6] & COLUMN_MASK)] |= bit;
        BITS[base + (MatrixMemory.ROWS[at + 7] & COLUMN_MASK)] |= bit;
        from += ProbeFilter.STEP;
      } while (Integer.compareUnsigned(from, end) < 0);
    }
  }
}
