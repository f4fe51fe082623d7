package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * What each way of searching a group would cost, in nanoseconds, from a sample of its pairs. A
 * descent pays for each entry of a row, and for each smaller group in which a pair meets again.
 */
final class CostEstimate {
  /** One step may gain nothing where several do. */
  private static final int STEPS_AHEAD = 3;

  private static final double FILTER_COLUMN_NANOS = 2.2;
  private static final double TILE_ROW_NANOS = 200;
  private static final double COUNT_RANK_NANOS = 0.1;
  private static final double EXACT_RANK_NANOS = 4;

  /** A pair that shares much would meet in many groups, but is ruled out of most. */
  private static final double MOST_MEETINGS = 2;

  private static final double MOST_REPEATS = 8;

  /** In a group so much dearer to scan than to split, those below it are large enough to split. */
  private static final double LARGE_GROUP = 30;

  private static final int MOST_COUNTED_FOR_PARTS = 7;

  private final SizeBounds bounds;
  private final CountFilter counter;
  private final Group group;

  /** How many of the group's pairs one of the sample stands for. */
  private final double pairWeight;

  private double scan;
  private final double[] bySteps = new double[STEPS_AHEAD];

  /** The cost of filtering, by how many early ranks the pairs share. */
  private final double[] filterByCommon = new double[MOST_COUNTED_FOR_PARTS + 1];

  private double unavoidable;

  /** What one step adds for the pairs that pass the filter, if no split rules them out. */
  private double repeated;

  // The pair being read.
  private int skipsX;
  private int skipsY;
  private boolean fits;
  private int length;
  private int window;
  private int needed;
  private int common;
  private int commonInFilter;
  private int commonInParts;
  private final double[] meetings = new double[STEPS_AHEAD];

  CostEstimate(Workspace workspace, Group group, int samples) {
    bounds = workspace.bounds;
    counter = workspace.countFilter;
    this.group = group;
    pairWeight = (double) group.pairs() / samples;
    // Beyond one tile, each row is copied and held again for every tile of the other side.
    int tileRows = workspace.tuning.tileRows();
    boolean isTiled = Math.min(group.left().count(), group.right().count()) > tileRows;
    scan = isTiled ? TILE_ROW_NANOS * group.pairs() / tileRows : 0;
  }

  void beginPair(long left, long right) {
    char[] x = group.left().data();
    char[] y = group.right().data();
    CommonRanks known = group.common();
    int sizeX = Row.size(x, Row.address(left));
    int sizeY = Row.size(y, Row.address(right));
    int overlap = bounds.overlap(sizeX, sizeY);
    skipsX = sizeX - overlap;
    skipsY = sizeY - overlap;
    fits = known.leastSkips(x, left) <= skipsX && known.leastSkips(y, right) <= skipsY;
    length = Row.length(x, Row.address(left));
    needed = Math.min(length - skipsX, Row.length(y, Row.address(right)) - skipsY) - known.count();
    int slack = Math.min(skipsX - known.start(x, left), skipsY - known.start(y, right));
    window = Math.max(0, slack + known.count()) + counter.mostCount();
    common = 0;
    commonInFilter = 0;
    commonInParts = 0;
    Arrays.fill(meetings, 0);
  }

  /** A common rank that was not known, with how many unknown ones precede it in each row. */
  void addCommonRank(int beforeX, int beforeY) {
    int excess = Math.max(beforeX - skipsX, beforeY - skipsY);
    double ways = 1;
    for (int earlier = 0; earlier < STEPS_AHEAD; earlier++) {
      meetings[earlier] += excess <= earlier ? ways : 0;
      ways = ways * (common - earlier) / (earlier + 1);
    }
    common++;
    commonInFilter +=
        (skipsX <= skipsY ? beforeX - skipsX : beforeY - skipsY) < counter.mostCount() ? 1 : 0;
    commonInParts += excess < Math.min(needed, Parts.MOST) ? 1 : 0;
  }

  /** Whether the pair would get the exact test. */
  boolean endPair(boolean wanted) {
    if (!fits) {
      return false;
    }
    boolean counted = wanted && commonInFilter >= Math.min(needed, counter.mostCount());
    boolean tested = counted && common >= needed;
    double filter = pairWeight * window * FILTER_COLUMN_NANOS / (counter.words() * Long.SIZE);
    double rest = counted ? COUNT_RANK_NANOS + (tested ? EXACT_RANK_NANOS : 0) : 0;
    rest *= pairWeight * length;
    scan += filter + rest;
    for (int step = 0; step < STEPS_AHEAD; step++) {
      // Too few pairs are sampled to see how rarely they meet.
      double met = Math.clamp(meetings[step], Math.pow(0.1, step + 1), MOST_MEETINGS);
      bySteps[step] += filter * met + (meetings[step] > 0 && tested ? rest : 0);
    }
    filterByCommon[Math.min(commonInParts, MOST_COUNTED_FOR_PARTS)] += filter;
    repeated += rest * Math.min(meetings[0], MOST_REPEATS);
    unavoidable += tested && common > 0 ? rest : 0;
    return tested;
  }

  double scan() {
    return scan;
  }

  double byNextRank(RowSample rows) {
    double best = Double.MAX_VALUE;
    double entries = 0;
    for (int step = 0; step < STEPS_AHEAD; step++) {
      entries += rows.stepEntries(step + 1);
      best = Math.min(best, bySteps[step] + entries * rows.entryNanos());
    }
    boolean isLarge = scan > LARGE_GROUP * rows.stepEntries(1) * rows.entryNanos();
    return best + (isLarge ? 0 : repeated);
  }

  /** Without the entries. */
  double byParts(Parts parts) {
    // Pairs that share so much stay together in some group, whatever the keys.
    double cost = unavoidable + filterByCommon[MOST_COUNTED_FOR_PARTS];
    for (int shared = parts.keyRanks(); shared < MOST_COUNTED_FOR_PARTS; shared++) {
      cost += filterByCommon[shared] * Parts.choose(shared, parts.keyRanks()) * parts.share();
    }
    return cost;
  }
}
