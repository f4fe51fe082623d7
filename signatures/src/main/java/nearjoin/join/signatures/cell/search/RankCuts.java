package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.SizeCensus.SIZES;

import java.util.Arrays;
import java.util.List;

/**
 * For each size, a rank that nearly all rows of that size and above reach. A crowd's longer
 * signatures end at about one rank, but differ much in length, so the shortest says nothing of what
 * a pair shares. A probe that is cut at this rank ends first, against any larger row that reaches
 * its own cut. It then shares all that it cannot skip, however short the other is.
 */
final class RankCuts {
  static final RankCuts NONE = new RankCuts(new int[0]);

  private static final int SAMPLE_ROWS = 1 << 11;

  /** Small tests should have rows that end before their cut. */
  private static final int EAGER_SAMPLE_ROWS = 4;

  private final int[] bySize;

  private RankCuts(int[] bySize) {
    this.bySize = bySize;
  }

  static RankCuts of(Group group, Tuning tuning) {
    int sampleRows = tuning.eager() ? EAGER_SAMPLE_ROWS : SAMPLE_ROWS;
    int[] ends = new int[SIZES];
    Arrays.fill(ends, Character.MAX_VALUE);
    for (Rows side : List.of(group.left(), group.right())) {
      Rows some = side.spread(Math.min(side.count(), sampleRows));
      for (int i = 0; i < some.count(); i++) {
        int size = Math.min(Row.size(some.data(), some.address(i)), SIZES - 1);
        ends[size] = Math.min(ends[size], Row.lastRank(some.data(), some.address(i)));
      }
    }
    for (int size = SIZES - 2; size >= 0; size--) {
      ends[size] = Math.min(ends[size], ends[size + 1]);
    }
    return new RankCuts(ends);
  }

  boolean isReachedBy(char[] data, int at) {
    return Row.lastRank(data, at) >= bySize[Row.size(data, at)];
  }

  /** How many of a row's ranks are left. */
  int length(char[] data, int at) {
    return bySize.length == 0
        ? Row.length(data, at)
        : Row.countUpTo(data, at, bySize[Row.size(data, at)]);
  }
}
