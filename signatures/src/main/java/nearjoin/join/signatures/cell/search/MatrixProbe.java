package nearjoin.join.signatures.cell.search;

/**
 * Finds the partners of many probes among the rows of one {@link BitMatrix}. If a pair must share n
 * more ranks and the probe may skip s, they share n of its next s + n. Probes of one size and like
 * skips have the same s and n, so these are worked out once for them all.
 */
final class MatrixProbe {
  private final SizeBounds bounds;
  private final CountFilter filter;
  private final BitMatrix matrix;
  private final HitTest hitTest;

  private int count;
  private int known;
  private final int[] sizes;

  /** The lowest {@link SizeBounds#weight} of the rows up to each. */
  private final long[] weights;

  private int largestPartner;
  private int fewestCommon;

  MatrixProbe(Workspace workspace) {
    bounds = workspace.bounds;
    filter = workspace.countFilter;
    matrix = new BitMatrix(filter.words(), workspace.offices);
    hitTest = new HitTest(workspace, matrix);
    sizes = new int[filter.words() * Long.SIZE];
    weights = new long[sizes.length];
  }

  /** From now on, {@link #run} gives up after so many strangers have had the exact test. */
  void allowFalseHits(long most) {
    hitTest.falseHitsLeft = most;
  }

  /** The rows ascend by size, and then by skips. {@link #run} must follow. */
  void load(SortedRows held, int[] indexes, int from, int to, CommonRanks common) {
    count = to - from;
    known = common.count();
    largestPartner = 0;
    fewestCommon = Integer.MAX_VALUE;
    long weight = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      int index = indexes[from + i];
      int size = Row.size(held.data, held.addresses[index]);
      weight = Math.min(weight, bounds.weight(size, Row.length(held.data, held.addresses[index])));
      weights[i] = weight;
      sizes[i] = size;
      if (i == 0 || size != sizes[i - 1]) {
        int shortest = held.runLeastLengths[held.firstRunFrom(size)];
        largestPartner = Math.max(largestPartner, bounds.largestPartner(size, held.skips[index]));
        fewestCommon = Math.min(fewestCommon, bounds.fewestCommon(size, shortest));
      }
    }
    matrix.load(held, indexes, from, to, common);
    hitTest.reset();
  }

  /**
   * Returns false if it gave up.
   *
   * @param holdsLarger whether to leave out the pairs whose probe is the larger
   */
  boolean run(SortedRows probes, int probeEnd, boolean holdsLarger) {
    int largest = holdsLarger ? Math.min(largestPartner, sizes[count - 1]) : largestPartner;
    int firstRow = 0;
    for (int run = probes.firstRunFrom(bounds.smallestPartner(sizes[0]));
        probes.runStarts[run] < probeEnd
            && probes.runSizes[run] <= largest
            && hitTest.falseHitsLeft >= 0;
        run++) {
      while (holdsLarger && sizes[firstRow] < probes.runSizes[run]) {
        firstRow++;
      }
      probeRun(probes, run, Math.min(probeEnd, probes.runStarts[run + 1]), firstRow);
    }
    matrix.unload();
    return hitTest.falseHitsLeft >= 0;
  }

  private void probeRun(SortedRows probes, int run, int runEnd, int firstRow) {
    int size = probes.runSizes[run];
    int mostSkips = bounds.mostSkips(size, sizes[firstRow]);
    int ifProbeEnds = probes.runLeastLengths[run] - mostSkips;
    int endRow = count;
    for (int from = probes.runStarts[run], to; from < runEnd; from = to) {
      int skips = probes.skips[from];
      if (skips > mostSkips) {
        return;
      }
      // The largest rows may share the fewest ranks, but only a probe with few skips reaches them.
      if (ifHeldEnds(size, endRow) - known < filter.mostCount()) {
        endRow = rowsUpTo(bounds.largestPartner(size, skips), firstRow + 1, endRow);
      }
      int ifHeldEnds = ifHeldEnds(size, endRow);
      to = ifHeldEnds - known < filter.mostCount() ? from + 1 : runEnd;
      while (to < runEnd && probes.skips[to] == skips) {
        to++;
      }
      int counted = Math.clamp(Math.min(ifHeldEnds, ifProbeEnds) - known, 0, filter.mostCount());
      int end = counted == 0 ? 0 : mostSkips + known + counted;
      matrix.restrict(firstRow, endRow);
      for (int probe = from;
          hitTest.falseHitsLeft >= 0
              && (probe = filter.next(matrix, probes, probe, to, mostSkips, end, counted)) >= 0;
          probe++) {
        hitTest.run(probes, probe, mostSkips, ifHeldEnds, known, counted);
      }
    }
  }

  /** The fewest ranks that a probe shares with one of the first rows, if that row ends first. */
  private int ifHeldEnds(int probeSize, int endRow) {
    return Math.max(fewestCommon, bounds.fewestCommonWith(weights[endRow - 1], probeSize));
  }

  private int rowsUpTo(int size, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (sizes[middle] <= size) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
