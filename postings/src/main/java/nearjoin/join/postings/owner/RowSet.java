package nearjoin.join.postings.owner;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** Ascending row numbers. A round can ask about a hundred million, so they are kept as runs. */
final class RowSet {
  /** Follows the last row, and is greater than any. */
  static final int END = Integer.MAX_VALUE;

  /** The gap before each run, and its length. The last run's length is not written yet. */
  private final ByteWriter runs = new ByteWriter().number(0);

  private int runStart;
  private int runEnd;

  void add(int row) {
    if (row != runEnd) {
      runs.number(runEnd - runStart).number(row - runEnd);
      runStart = row;
    }
    runEnd = row + 1;
  }

  Cursor cursor() {
    return new Cursor(new ByteReader(runs.toBytes()), runEnd);
  }

  static final class Cursor {
    private final ByteReader runs;
    private final int lastEnd;
    private int row;
    private int runEnd;

    private Cursor(ByteReader runs, int lastEnd) {
      this.runs = runs;
      this.lastEnd = lastEnd;
    }

    int next() {
      while (row == runEnd && runs.remaining() > 0) {
        row += runs.smallNumber();
        runEnd = runs.remaining() > 0 ? row + runs.smallNumber() : lastEnd;
      }
      return row < runEnd ? row++ : END;
    }
  }
}
