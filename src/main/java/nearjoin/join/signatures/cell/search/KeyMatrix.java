package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;

/**
 * A few hundred held rows in order of size, transposed: for each column, a bit for each row that
 * has a symbol of it. Neighbouring rows are in different words, so that no write waits for the one
 * before. The rows of one size are a <em>run</em>. Reused.
 */
final class KeyMatrix {
  static final int ROWS = WORDS * Long.SIZE;

  /** The rows, as {@link PackedRows} has them. */
  final long[] rows = new long[ROWS * PackedRows.WIDE];

  int runs;
  final int[] runSizes = new int[ROWS];
  final int[] runStarts = new int[ROWS + 1];

  void load(PackedRows held, long[] entries, int from, int count, int slot) {
    held.gather(entries, from, count, rows);
    findRuns(entries, from, count);
    MatrixMemory.clear(slot, Symbols.COLUMNS * WORDS);
    for (int index = 0; index < held.stride; index++) {
      fill(slot, count, index, held.stride);
    }
    // The padding's column.
    MatrixMemory.clear(slot, WORDS);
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

  private void fill(int slot, int count, int index, int stride) {
    long[] from = rows;
    for (int row = 0; row < count; row++) {
      long six = from[row * stride + index];
      if (six << 4 != 0) {
        int base = MatrixMemory.base(slot, row & (WORDS - 1));
        long bit = 1L << (row >>> ProbeFilter.WORD_BITS);
        MatrixMemory.BITS[base + ProbeFilter.column(six, 0)] |= bit;
        MatrixMemory.BITS[base + ProbeFilter.column(six, 1)] |= bit;
        MatrixMemory.BITS[base + ProbeFilter.column(six, 2)] |= bit;
        MatrixMemory.BITS[base + ProbeFilter.column(six, 3)] |= bit;
        MatrixMemory.BITS[base + ProbeFilter.column(six, 4)] |= bit;
        MatrixMemory.BITS[base + ProbeFilter.column(six, 5)] |= bit;
      }
    }
  }
}
