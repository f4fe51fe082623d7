package nearjoin.join.signatures.cell.search;

import org.jspecify.annotations.Nullable;

/**
 * Tries all pairs of a group. Rows of like sizes and skips are held in a {@link BitMatrix}, and the
 * others probe it. One for each thread.
 */
final class Scan {
  private static final int MOST_CLASSES = 4;

  /** A filter that looks for fewer common ranks lets too many pairs pass. */
  private static final int USEFUL_COUNT = 4;

  // What takes as long as so many pairs of an exact scan.
  private static final int PAIRS_PER_FALSE_HIT = 150;
  private static final int PAIRS_PER_ROW = 200;

  /** Fewer are no reason to load and compile vectors. */
  private static final int LEAST_FALSE_HITS = 5000;

  private final Workspace workspace;
  private final SizeBounds bounds;
  private final SortedRows fewer = new SortedRows();
  private final SortedRows more = new SortedRows();
  private final MatrixProbe probe;
  private final int matrixRows;
  private int[] indexes = {};
  private @Nullable ExactScan exact;

  Scan(Workspace workspace) {
    this.workspace = workspace;
    bounds = workspace.bounds;
    probe = new MatrixProbe(workspace);
    matrixRows = workspace.countFilter.words() * Long.SIZE;
  }

  void run(Group group) {
    boolean leftIsFewer = group.left().count() <= group.right().count();
    CommonRanks common = group.common();
    fewer.load(leftIsFewer ? group.left() : group.right(), common);
    SortedRows probes = group.self() ? fewer : more;
    if (!group.self()) {
      more.load(leftIsFewer ? group.right() : group.left(), common);
    }
    boolean mayGiveUp =
        (workspace.usesVectors() || CountFilter.COMPILES_VECTORS)
            && Math.max(fewer.longest, probes.longest) <= ExactScan.MOST_LENGTH;
    probe.allowFalseHits(mayGiveUp ? mostFalseHits(group) : Long.MAX_VALUE);
    if (!filters(group.self(), common)) {
      exact = exact == null ? new ExactScan(workspace) : exact;
      // The disregarded ranks may be just those that tell these rows apart.
      boolean isDone =
          !common.disregarded().isEmpty()
              && exact.run(fewer, probes, common, 4 * mostFalseHits(group) + group.rows());
      if (!isDone) {
        exact.run(fewer, probes, common.regardingAll(), Long.MAX_VALUE);
      }
    }
  }

  /** Returns false if it gave up. */
  private boolean filters(boolean self, CommonRanks common) {
    if (self) {
      return hold(fewer, fewer, common, true);
    }
    // A probe that is much the larger of its pair may skip nearly all its ranks, and so finds many
    // false partners. Where that is common, the larger row of each pair is the one that is held.
    int median = more.addresses[more.count / 2];
    int mostSkips = bounds.mostSkips(Row.size(more.data, median), fewer.runSizes[0]);
    boolean holdsLarger = Row.length(more.data, median) - mostSkips - common.count() < USEFUL_COUNT;
    return hold(fewer, more, common, holdsLarger)
        && (!holdsLarger || hold(more, fewer, common, true));
  }

  private boolean hold(
      SortedRows held, SortedRows probes, CommonRanks common, boolean holdsLarger) {
    if (indexes.length < held.count) {
      indexes = new int[held.addresses.length];
    }
    // Rows with many skips have only small partners, so they are better held apart.
    int classes = Math.clamp(held.count / (3 * matrixRows), 1, MOST_CLASSES);
    for (int skipClass = 0; skipClass < classes; skipClass++) {
      int count = select(held, probes.runSizes[0], holdsLarger, skipClass, classes);
      for (int from = 0; from < count; from += matrixRows) {
        int to = Math.min(count, from + matrixRows);
        probe.load(held, indexes, from, to, common);
        // Within one side, a pair is found when its later row is held.
        int end = held.equals(probes) ? indexes[to - 1] : probes.count;
        if (!probe.run(probes, end, holdsLarger)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * As many as take the time of an {@link ExactScan}, or fewer where a passage makes one likely.
   */
  private long mostFalseHits(Group group) {
    long even = (group.pairs() + PAIRS_PER_ROW * group.rows()) / PAIRS_PER_FALSE_HIT;
    return workspace.tuning.eager()
        ? 0
        : LEAST_FALSE_HITS + (group.common().disregarded().isEmpty() ? even : even / 4);
  }

  /** Lists the held rows of one class that may have a partner, by size. */
  private int select(
      SortedRows held, int leastProbeSize, boolean holdsLarger, int skipClass, int classes) {
    int count = 0;
    for (int run = holdsLarger ? held.firstRunFrom(leastProbeSize) : 0; run < held.runs; run++) {
      long range = bounds.mostSkips(held.runSizes[run], leastProbeSize) + 1L;
      long least = range * skipClass / classes;
      long limit = range * (skipClass + 1) / classes;
      for (int i = held.runStarts[run]; i < held.runStarts[run + 1]; i++) {
        if (held.skips[i] >= least && held.skips[i] < limit) {
          indexes[count++] = i;
        }
      }
    }
    return count;
  }
}
