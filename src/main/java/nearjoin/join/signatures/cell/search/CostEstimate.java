package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * What each way of searching a group would cost, in nanoseconds, from a sample of its pairs. A
 * descent pays for each entry of a row, and for each smaller group in which a pair meets again.
 */
final class CostEstimate {
  /** One step may gain nothing where several do. */
  private static final int STEPS_AHEAD = 3;

  private static final double ENTRY_NANOS = 30;
  private static final double ENTRY_RANK_NANOS = 0.7;
  private static final double FILTER_RANK_NANOS = 0.007;
  private static final double COUNT_RANK_NANOS = 0.04;
  private static final double EXACT_RANK_NANOS = 2;

  /** A pair that shares much would meet in many groups, but is ruled out of most. */
  private static final double MOST_MEETINGS = 2;

  private final SizeBounds bounds;
  private final Group group;

  /** How many of the group's pairs, and of each side's rows, one of the sample stands for. */
  private final double pairWeight;

  private final double leftWeight;
  private final double rightWeight;

  private double scan;
  private final double[] bySteps = new double[STEPS_AHEAD];
  private double byParts;
  private double stepEntries;
  private double partEntries;
  private int fewestCommon = Integer.MAX_VALUE;
  private int longest;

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

  CostEstimate(SizeBounds bounds, Group group, int samples) {
    this.bounds = bounds;
    this.group = group;
    pairWeight = (double) group.pairs() / samples;
    leftWeight = (double) group.left().count() / samples;
    rightWeight = group.self() ? 0 : (double) group.right().count() / samples;
  }

  void beginPair(long left, long right) {
    char[] x = group.left().data();
    char[] y = group.right().data();
    int sizeX = Row.size(x, Row.address(left));
    int sizeY = Row.size(y, Row.address(right));
    int overlap = bounds.overlap(sizeX, sizeY);
    skipsX = sizeX - overlap;
    skipsY = sizeY - overlap;
    fits = Row.leastSkips(left) <= skipsX && Row.leastSkips(right) <= skipsY;
    length = Row.length(x, Row.address(left));
    int known = group.common().count();
    needed = Math.min(length - skipsX, Row.length(y, Row.address(right)) - skipsY) - known;
    window = skipsX + known + BitMatrix.FILTER_COUNT - Row.passed(left);
    common = 0;
    commonInFilter = 0;
    commonInParts = 0;
    Arrays.fill(meetings, 0);
    addRow(x, left, group.right().leastSize(), leftWeight);
    addRow(y, right, group.left().leastSize(), rightWeight);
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
    commonInFilter += beforeX - skipsX < BitMatrix.FILTER_COUNT ? 1 : 0;
    commonInParts += excess <= PartKeys.MOST_PARTS ? 1 : 0;
  }

  /** Whether the pair would get the exact test. */
  boolean endPair(boolean wanted) {
    if (!fits) {
      return false;
    }
    boolean counted = wanted && commonInFilter >= Math.min(needed, BitMatrix.FILTER_COUNT);
    boolean tested = counted && common >= needed;
    double filter = pairWeight * window * FILTER_RANK_NANOS;
    double rest = counted ? COUNT_RANK_NANOS + (tested ? EXACT_RANK_NANOS : 0) : 0;
    rest *= pairWeight * length;
    scan += filter + rest;
    for (int step = 0; step < STEPS_AHEAD; step++) {
      // Too few pairs are sampled to see how rarely they meet.
      double met = Math.clamp(meetings[step], Math.pow(0.05, step + 1), MOST_MEETINGS);
      bySteps[step] += filter * met + (meetings[step] > 0 ? rest : 0);
    }
    double met = commonInParts * (commonInParts - 1.0) / 2 / PartKeys.MOST_PARTS;
    byParts += filter * Math.min(met, MOST_MEETINGS) + (met > 0 ? rest : 0);
    return tested;
  }

  double scan() {
    return scan;
  }

  double byNextRank() {
    return Math.min(bySteps[0], Math.min(bySteps[1], bySteps[2]));
  }

  double byParts() {
    return byParts;
  }

  double nextRankEntries() {
    return stepEntries;
  }

  double partEntries() {
    return partEntries * PartKeys.MOST_PARTS / parts();
  }

  /** The most parts that suit every row of the sample. */
  int parts() {
    return Math.min(PartKeys.MOST_PARTS, fewestCommon - 1);
  }

  int longest() {
    return longest;
  }

  private void addRow(char[] data, long entry, int leastPartnerSize, double weight) {
    int size = Row.size(data, Row.address(entry));
    int ranks = Row.length(data, Row.address(entry));
    fewestCommon = Math.min(fewestCommon, bounds.fewestCommon(size, ranks));
    longest = Math.max(longest, ranks);
    int skipped = Row.passed(entry) - group.common().passed();
    int slack = Math.max(0, bounds.mostSkips(size, leastPartnerSize) - skipped);
    double nanos = ENTRY_NANOS + ENTRY_RANK_NANOS * ranks;
    double entries = weight;
    double allEntries = 0;
    for (int step = 0; step < STEPS_AHEAD; step++) {
      entries *= (slack + step + 1.0) / (step + 1);
      allEntries += entries;
      bySteps[step] += allEntries * nanos;
    }
    stepEntries += weight * (slack + 1);
    double reach = slack + PartKeys.MOST_PARTS;
    double pairKeys = weight * reach * (reach + 1) / 2 / PartKeys.MOST_PARTS;
    partEntries += pairKeys;
    byParts += pairKeys * nanos;
  }
}
