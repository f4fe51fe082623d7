package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** What is true of all rows of each size, on one side of a {@link KeyJoin}. */
final class SizeCensus {
  static final int SIZES = 1 << 9;

  /** Rows of one size are told apart by the ranks that they have skipped, up to so many kinds. */
  static final int KINDS = 8;

  /** Those that some row has, ascending. */
  final int[] sizes;

  final int[] counts = new int[SIZES];

  /** The fewest ranks that a row lists, apart from those known to be common. */
  final int[] leastLengths = new int[SIZES];

  /** The fewest of them that a row has passed, which are skips against any partner. */
  final int[] leastSkipped = new int[SIZES];

  /** Their mean, rounded down. */
  final int[] usualSkipped = new int[SIZES];

  /** By {@link #kind}: the rows of that size that are of that kind or an earlier one. */
  private final int[] countsUpTo = new int[SIZES * KINDS];

  private final long[] totalSkipped = new long[SIZES];

  final CommonRanks common;
  final RankCuts cuts;

  SizeCensus(Rows rows, CommonRanks common, RankCuts cuts, Workers workers) {
    this(taker -> workers.forEach(rows.parts(), taker), common, cuts);
  }

  /**
   * @param source gives all the rows to its argument, some at a time and on any threads
   */
  SizeCensus(Consumer<Consumer<Rows>> source, CommonRanks common, RankCuts cuts) {
    this.common = common;
    this.cuts = cuts;
    Arrays.fill(leastLengths, Integer.MAX_VALUE);
    Arrays.fill(leastSkipped, PackedRows.MOST_SKIPPED);
    source.accept(this::count);
    sizes = IntStream.range(0, SIZES).filter(size -> counts[size] > 0).toArray();
    for (int size : sizes) {
      usualSkipped[size] = (int) (meanSkipped(size) + 0.1);
    }
  }

  static int kind(int size, int skipped) {
    return size * KINDS + Math.min(skipped, KINDS - 1);
  }

  /** About how many rows of a size have skipped no more than this. */
  int countWithin(int size, int skips) {
    return skips < 0 ? 0 : countsUpTo[kind(size, skips)];
  }

  /** About the sum, over the rows of a size that have skipped no more than this, of some cost. */
  double total(int size, int skips, IntToDoubleFunction bySkipped) {
    double total = 0;
    for (int kind = 0; kind < Math.min(KINDS, skips + 1); kind++) {
      int count = countWithin(size, kind) - countWithin(size, kind - 1);
      int skipped = kind < KINDS - 1 ? kind : Math.clamp(usualSkipped[size], kind, skips);
      total += count == 0 ? 0 : count * bySkipped.applyAsDouble(skipped);
    }
    return total;
  }

  /** As {@link #leastLengths}, if only so many ranks are kept after those passed. */
  int leastLength(int size, int kept) {
    return Math.min(leastLengths[size], leastSkipped[size] + kept);
  }

  double meanSkipped(int size) {
    return (double) totalSkipped[size] / counts[size];
  }

  private void count(Rows some) {
    int[] ownCounts = new int[SIZES * KINDS];
    char[] data = some.data();
    int[] lengths = leastLengths.clone();
    int[] skipped = leastSkipped.clone();
    long[] totals = new long[SIZES];
    for (int i = 0; i < some.count(); i++) {
      int at = some.address(i);
      int size = Row.size(data, at);
      lengths[size] = Math.min(lengths[size], common.tellingAmong(data, at, cuts.length(data, at)));
      int own = common.start(data, some.entry(i)) - common.passed();
      skipped[size] = Math.min(skipped[size], own);
      totals[size] += own;
      ownCounts[kind(size, own)]++;
    }
    synchronized (this) {
      for (int size = 0; size < SIZES; size++) {
        int rowsSoFar = 0;
        for (int kind = size * KINDS; kind < (size + 1) * KINDS; kind++) {
          rowsSoFar += ownCounts[kind];
          countsUpTo[kind] += rowsSoFar;
        }
        counts[size] += rowsSoFar;
        totalSkipped[size] += totals[size];
        leastLengths[size] = Math.min(leastLengths[size], lengths[size]);
        leastSkipped[size] = Math.min(leastSkipped[size], skipped[size]);
      }
    }
  }
}
