package nearjoin.join.signatures.cell.search;

/**
 * Lets the probes of one key meet its held rows, a {@link KeyMatrix} at a time. For one thread,
 * which must not wait for other steps until it has closed this.
 */
final class KeyScan implements AutoCloseable {

  /** A key is given up if one pair in so many is of look-alikes. */
  private static final int PAIRS_PER_DENSE_HIT = 8;

  /** A blunt filter costs little for so few rows of a matrix. */
  private static final int FEW_ROWS = 32;

  /** A few odd probes must not give a key up. */
  private static final int LEAST_PROBES = 1 << 10;

  /** A probe that is held too hits its own folded lane, which fewer rows do not repay. */
  private static final int LEAST_FOLDED_ROWS = 8 * KeyMatrix.LANES;

  private static final int LARGE_ROWS = 1 << 15;

  private final KeyPass pass;
  private final KeyMatrix matrix = new KeyMatrix();
  private final Hits hits = new Hits();
  private final int[] chosen = new int[Hits.MOST];

  /** For each run, where its rows end that have not skipped too much for the present probes. */
  private final int[] runEnds = new int[KeyMatrix.LANES];

  private int spentRuns;
  private final int[] firstLanes = new int[2 * KeyMatrix.LANES];
  private final int[] needed = new int[2 * KeyMatrix.LANES];
  private final Folds.Tally tally;
  private final int stride;
  private final int strideBits;
  private final int slot = MatrixMemory.take();
  private final KeyHitTest test;

  // The entries of the probes that are gathered, and of the rows in the matrix.
  private long[] probes = {};
  private int firstProbe;
  private long[] held = {};
  private int firstHeld;
  private boolean isShared;

  /** Giving a key up defers its strangers too, which only a large cluster repays. */
  private boolean isLarge;

  // Where those are gathered.
  private int heldRows;
  private final int probeRows;

  /** Under the present key. */
  private long pairsMet;

  private long steps;

  /** On the present matrix. */
  private int probesRun;

  KeyScan(KeyPass pass) {
    this.pass = pass;
    test = new KeyHitTest(pass, matrix, hits);
    tally = pass.folds.new Tally();
    stride = pass.probes.stride;
    strideBits = Integer.numberOfTrailingZeros(stride);
    probeRows = MatrixMemory.firstRow(slot);
  }

  /** Where a thousand rows may be gathered, between runs. */
  int spareRows() {
    return probeRows;
  }

  /** Returns false, with pairs left untried, if the key is one for {@link OversizedKeys}. */
  boolean run(KeyEntries probeSide, KeyEntries heldSide) {
    probes = probeSide.entries();
    held = heldSide.entries();
    isShared = probeSide.equals(heldSide);
    isLarge = heldSide.count() > LARGE_ROWS;
    test.denseHits = 0;
    pairsMet = 0;
    steps = 0;
    test.testedHits = 0;
    int room =
        (MatrixMemory.SLOT_CHARS >>> strideBits)
            - Math.min(heldSide.count(), KeyMatrix.MOST_ROWS)
            - 1;
    boolean folds =
        !isShared || heldSide.count() > LEAST_FOLDED_ROWS || pass.workspace.tuning.eager();
    int most = Math.ceilDiv(probeSide.count(), Math.ceilDiv(probeSide.count(), room));
    for (firstProbe = probeSide.from(); firstProbe < probeSide.to(); firstProbe += most) {
      int count = Math.min(most, probeSide.to() - firstProbe);
      probeSide.gather(firstProbe, firstProbe + count, stride, probeRows);
      double share = (double) (firstProbe + count - probeSide.from()) / probeSide.count();
      double mostSteps = pass.oversized.mostSteps(share * (probeSide.count() + heldSide.count()));
      for (firstHeld = heldSide.from(); firstHeld < heldSide.to(); firstHeld += matrix.rows) {
        int fold = folds ? pass.folds.of(KeyEntry.size(held[firstHeld])) : 1;
        matrix.take(held, firstHeld, heldSide.to(), fold);
        if (!meet(firstProbe + count, heldSide.slice(firstHeld, firstHeld + matrix.rows))) {
          deferAll(pass.probes, probeSide);
          deferAll(pass.held, heldSide);
          return true;
        } else if (steps > mostSteps) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public void close() {
    MatrixMemory.giveBack(slot);
  }

  /** Returns false if the rows are mostly look-alikes. */
  private boolean meet(int endProbe, KeyEntries some) {
    int rows = some.count();
    long last = held[firstHeld + rows - 1];
    int leastSize = KeyEntry.size(held[firstHeld]);
    int from =
        KeyEntry.firstOfSize(probes, firstProbe, endProbe, pass.filter.leastProbes[leastSize]);
    int end =
        pass.pairs.self
            ? KeyEntry.firstOfRow(probes, from, endProbe, KeyEntry.row(last))
            : endProbe;
    if (from == end) {
      return true;
    }
    gather(some, endProbe);
    matrix.load(heldRows, stride, pass.pairs.probesEndFirst ? -1 : 0, slot);
    System.arraycopy(matrix.runStarts, 1, runEnds, 0, matrix.runs);
    spentRuns = 0;
    probesRun = 0;
    long testedBefore = test.testedHits;
    for (int to; from < end && !isAmongLookAlikes(); from = to) {
      to = KeyEntry.endOfSize(probes, from, end);
      probe(from, to);
    }
    test.deferHeld(heldRows);
    steps += probesRun + test.testedHits - testedBefore;
    if (matrix.fold >= pass.folds.of(leastSize) - 1) {
      tally.add(leastSize, matrix.fold, probesRun, test.testedHits - testedBefore);
    }
    return !isAmongLookAlikes();
  }

  private void gather(KeyEntries some, int endProbe) {
    if (isShared && some.from() >= firstProbe && some.to() <= endProbe) {
      heldRows = probeRows + ((some.from() - firstProbe) << strideBits);
    } else {
      heldRows = probeRows + ((endProbe - firstProbe) << strideBits);
      some.gather(some.from(), some.to(), stride, heldRows);
    }
  }

  private boolean isAmongLookAlikes() {
    return PAIRS_PER_DENSE_HIT * (test.testedHits + (isLarge ? test.denseHits : 0))
        > pairsMet + (long) LEAST_PROBES * KeyMatrix.LANES;
  }

  /** For probes of one size, which is larger than the last. */
  private void probe(int first, int end) {
    int size = KeyEntry.size(probes[first]);
    if (matrix.runSizes[0] > pass.filter.largestPartners[size]) {
      return;
    }
    // A run that has no rows left is of no use to any larger probe either.
    while (spentRuns < matrix.runs && runEnds[spentRuns] == matrix.runStarts[spentRuns]) {
      spentRuns++;
    }
    int run = spentRuns;
    while (run < matrix.runs && wantedRows(run, size) == 0) {
      run++;
    }
    if (run == matrix.runs) {
      return;
    }
    int mostSkips = pass.pairs.skips(size, matrix.runSizes[run]);
    int skipMask = pass.pairs.probesEndFirst ? 0 : -1;
    int width = 0;
    for (int from = first; from < end && !isAmongLookAlikes(); from += Hits.MOST) {
      int count = choose(from, Math.min(end, from + Hits.MOST), mostSkips);
      if (count > 0) {
        width = width == 0 ? start(size, run) : width;
        pairsMet += (long) count * matrix.fold * KeyMatrix.LANES;
        probesRun += count;
        int found =
            ProbeFilter.run(
                slot, chosen, count, width, skipMask, matrix, heldRows, strideBits, hits);
        for (int hit = 0; hit < found; hit++) {
          int start = chosen[hits.probes[hit] >>> Byte.SIZE];
          test.follow(
              hit, probes[firstProbe + ((start - probeRows) >>> strideBits)], start, heldRows);
        }
      }
    }
  }

  /** A run's last rows have skipped the most, and a larger probe leaves them fewer skips. */
  private int wantedRows(int run, int size) {
    int mostSkips = pass.pairs.skips(matrix.runSizes[run], size);
    int first = matrix.runStarts[run];
    int end = mostSkips < 0 ? first : runEnds[run];
    while (Integer.compareUnsigned(end, first) > 0
        && KeyEntry.skips(held[firstHeld + end - 1]) > mostSkips) {
      end--;
    }
    runEnds[run] = end;
    return pass.filter.meet(size, matrix.runSizes[run]) ? end - first : 0;
  }

  /** Sets the filter for probes of this size, and returns its width. */
  private int start(int size, int firstRun) {
    int small = firstRun;
    for (int run = firstRun, rows = 0; run < matrix.runs && rows <= FEW_ROWS; run++) {
      int more = wantedRows(run, size);
      small = more > 0 ? run : small;
      rows += more;
    }
    int width =
        pass.filter.width(size, matrix.runSizes[firstRun], matrix.runSizes[small], matrix.fold);
    int stretches = 0;
    int largest = pass.filter.largestPartners[size];
    for (int run = firstRun; run < matrix.runs && matrix.runSizes[run] <= largest; run++) {
      int rows = wantedRows(run, size);
      if (rows > 0) {
        int lane = matrix.lanes[matrix.runStarts[run]];
        stretches -= stretches > 0 && firstLanes[stretches - 1] == lane ? 1 : 0;
        firstLanes[stretches] = lane;
        needed[stretches++] = pass.filter.needed(size, matrix.runSizes[run], width);
        firstLanes[stretches] = matrix.lanes[runEnds[run] - 1] + 1;
        needed[stretches++] = 0;
      }
    }
    ProbeFilter.start(firstLanes, needed, stretches, hits);
    return width;
  }

  private int choose(int from, int to, int mostSkips) {
    long[] entries = probes;
    int[] starts = chosen;
    int offset = probeRows - (firstProbe << strideBits);
    int count = 0;
    for (int i = from; i < to; i++) {
      starts[count] = offset + (i << strideBits);
      count += (KeyEntry.skips(entries[i]) - mostSkips - 1) >>> 31;
    }
    return count;
  }

  private static void deferAll(PackedRows rows, KeyEntries side) {
    for (int i = side.from(); i < side.to(); i++) {
      rows.defer(side.rows(), rows.start(KeyEntry.row(side.entries()[i])));
    }
  }
}
