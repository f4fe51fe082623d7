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

  private static final int LARGE_ROWS = 1 << 15;

  private final KeyPass pass;
  private final KeyMatrix matrix = new KeyMatrix();
  private final Hits hits = new Hits();
  private final int[] chosen = new int[Hits.MOST];
  private final int[] needed = new int[KeyMatrix.ROWS + 1];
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

  private long probesRun;

  KeyScan(KeyPass pass) {
    this.pass = pass;
    test = new KeyHitTest(pass, hits);
    stride = pass.probes.stride;
    strideBits = Integer.numberOfTrailingZeros(stride);
    probeRows = MatrixMemory.firstRow(slot);
  }

  /** Where over a thousand rows may be gathered, between runs. */
  int spareRows() {
    return probeRows;
  }

  void run(KeyEntries probeSide, KeyEntries heldSide) {
    probes = probeSide.entries();
    held = heldSide.entries();
    isShared = probeSide.equals(heldSide);
    isLarge = heldSide.count() > LARGE_ROWS;
    test.denseHits = 0;
    probesRun = 0;
    test.testedHits = 0;
    int room = (MatrixMemory.SLOT_CHARS >>> strideBits) - KeyMatrix.ROWS - 1;
    int most = Math.ceilDiv(probeSide.count(), Math.ceilDiv(probeSide.count(), room));
    for (firstProbe = probeSide.from(); firstProbe < probeSide.to(); firstProbe += most) {
      int count = Math.min(most, probeSide.to() - firstProbe);
      probeSide.gather(firstProbe, firstProbe + count, stride, probeRows);
      for (firstHeld = heldSide.from(); firstHeld < heldSide.to(); firstHeld += KeyMatrix.ROWS) {
        if (!meet(
            firstProbe + count,
            heldSide.slice(firstHeld, Math.min(firstHeld + KeyMatrix.ROWS, heldSide.to())))) {
          deferAll(pass.probes, probeSide);
          deferAll(pass.held, heldSide);
          return;
        }
      }
    }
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
    matrix.load(some, heldRows, stride, pass.pairs.probesEndFirst ? -1 : 0, slot);
    int smallSize = KeyEntry.size(held[firstHeld + Math.min(rows - 1, FEW_ROWS)]);

    for (int to; from < end && !isAmongLookAlikes(); from = to) {
      to = KeyEntry.endOfSize(probes, from, end);
      int size = KeyEntry.size(probes[from]);
      int leastPartner = Math.max(leastSize, pass.filter.leastPartners[size]);
      if (leastPartner <= KeyEntry.size(last)) {
        probe(from, to, leastPartner, Math.max(leastPartner, smallSize));
      }
    }
    test.deferHeld(heldRows);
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
        > (probesRun + LEAST_PROBES) * KeyMatrix.ROWS;
  }

  /** For probes of one size. */
  private void probe(int first, int end, int leastPartner, int smallPartner) {
    int size = KeyEntry.size(probes[first]);
    int mostSkips = pass.pairs.skips(size, leastPartner);
    int width = pass.filter.width(size, leastPartner, smallPartner);
    boolean hasStarted = false;
    for (int from = first; from < end && !isAmongLookAlikes(); from += Hits.MOST) {
      int count = choose(from, Math.min(end, from + Hits.MOST), mostSkips);
      if (count > 0) {
        if (!hasStarted) {
          start(size, width);
          hasStarted = true;
        }
        probesRun += count;
        int found = ProbeFilter.run(slot, chosen, count, width, heldRows, strideBits, hits);
        for (int hit = 0; hit < found; hit++) {
          int start = chosen[hits.probes[hit] >>> Byte.SIZE];
          test.follow(
              hit, probes[firstProbe + ((start - probeRows) >>> strideBits)], start, heldRows);
        }
      }
    }
  }

  private void start(int size, int width) {
    for (int run = 0; run < matrix.runs; run++) {
      needed[run] = pass.filter.needed(size, matrix.runSizes[run], width);
    }
    needed[matrix.runs] = 0;
    ProbeFilter.start(matrix, needed, hits);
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
