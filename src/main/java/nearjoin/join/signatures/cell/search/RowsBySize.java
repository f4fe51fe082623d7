package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/** One side of a {@link KeyJoin} in order of size, and what is true of all rows of each size. */
final class RowsBySize implements AutoCloseable {
  static final int SIZES = 1 << 9;

  /** The shortest signature of each size, or {@link #ABSENT}. */
  final int[] leastLengths = new int[SIZES];

  static final int ABSENT = Integer.MAX_VALUE;

  /** The fewest ranks that a row of each size has passed. */
  final int[] leastPassed = new int[SIZES];

  final Rows rows;

  /** Every rank is below this. */
  int rankLimit;

  private final int[] starts = new int[SIZES + 1];
  private final Workspace workspace;

  RowsBySize(Rows side, CommonRanks common, Workspace workspace) {
    this.workspace = workspace;
    Arrays.fill(leastLengths, ABSENT);
    Arrays.fill(leastPassed, ABSENT);
    RankIndex index =
        new RankIndex(side, SIZES, (some, out) -> write(some, common, out), workspace);
    long[] sorted = workspace.borrow(side.count());
    rows = side.withEntries(sorted, 0, index.list(0, SIZES, sorted, 0));
    for (int size = 0; size < SIZES; size++) {
      starts[size + 1] = starts[size] + index.count(size);
    }
  }

  boolean has(int size) {
    return leastLengths[size] != ABSENT;
  }

  /** The rows whose sizes are in a range, with both ends. */
  Rows between(int leastSize, int mostSize) {
    return rows.slice(starts[leastSize], starts[Math.max(leastSize, mostSize + 1)]);
  }

  int medianSize() {
    return Row.size(rows.data(), rows.address(rows.count() / 2));
  }

  private void write(Rows some, CommonRanks common, RankIndex.Writer out) {
    char[] data = some.data();
    int[] lengths = leastLengths.clone();
    int[] passed = leastPassed.clone();
    int lastRank = 0;
    for (int i = 0; i < some.count(); i++) {
      int at = some.address(i);
      int size = Row.size(data, at);
      int start = common.start(data, some.entry(i));
      lengths[size] = Math.min(lengths[size], Row.length(data, at));
      passed[size] = Math.min(passed[size], start);
      lastRank = Math.max(lastRank, Row.lastRank(data, at));
      out.add(size, Row.entry(at, start, 0));
    }
    synchronized (this) {
      Arrays.setAll(leastLengths, size -> Math.min(leastLengths[size], lengths[size]));
      Arrays.setAll(leastPassed, size -> Math.min(leastPassed[size], passed[size]));
      rankLimit = Math.max(rankLimit, lastRank + 1);
    }
  }

  @Override
  public void close() {
    workspace.giveBack(rows.entries());
  }
}
