package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.stream.IntStream;

/** What is true of all rows of each size, on one side of a {@link KeyJoin}. */
final class SizeCensus {
  static final int SIZES = 1 << 9;

  /** Those that some row has, ascending. */
  final int[] sizes;

  final int[] counts = new int[SIZES];

  /** The fewest ranks that a row lists, apart from those known to be common. */
  final int[] leastLengths = new int[SIZES];

  /** The fewest of them that a row has passed, which are skips against any partner. */
  final int[] leastSkipped = new int[SIZES];

  private final long[] totalSkipped = new long[SIZES];

  /** The {@link #counts} of each equal part of the rows. */
  final int[][] countsByPart;

  final Rows rows;
  final CommonRanks common;
  final RankCuts cuts;

  SizeCensus(Rows rows, CommonRanks common, RankCuts cuts, Workers workers) {
    this.rows = rows;
    this.common = common;
    this.cuts = cuts;
    Arrays.fill(leastLengths, Integer.MAX_VALUE);
    Arrays.fill(leastSkipped, PackedRows.MOST_SKIPPED);
    int parts = Math.clamp(rows.count() / Rows.TASK_ROWS, 1, 4 * Workers.threads());
    countsByPart = new int[parts][SIZES];
    workers.forEach(parts, part -> count(rows.part(part, parts), countsByPart[part]));
    sizes = IntStream.range(0, SIZES).filter(size -> counts[size] > 0).toArray();
  }

  /** As {@link #leastLengths}, if only so many ranks are kept after those passed. */
  int leastLength(int size, int kept) {
    return Math.min(leastLengths[size], leastSkipped[size] + kept);
  }

  double meanSkipped(int size) {
    return (double) totalSkipped[size] / counts[size];
  }

  private void count(Rows some, int[] ownCounts) {
    char[] data = some.data();
    int[] lengths = leastLengths.clone();
    int[] skipped = leastSkipped.clone();
    long[] totals = new long[SIZES];
    for (int i = 0; i < some.count(); i++) {
      int at = some.address(i);
      int size = Row.size(data, at);
      ownCounts[size]++;
      lengths[size] = Math.min(lengths[size], common.tellingAmong(data, at, cuts.length(data, at)));
      int own = common.start(data, some.entry(i)) - common.passed();
      skipped[size] = Math.min(skipped[size], own);
      totals[size] += own;
    }
    synchronized (this) {
      for (int size = 0; size < SIZES; size++) {
        counts[size] += ownCounts[size];
        totalSkipped[size] += totals[size];
        leastLengths[size] = Math.min(leastLengths[size], lengths[size]);
        leastSkipped[size] = Math.min(leastSkipped[size], skipped[size]);
      }
    }
  }
}
