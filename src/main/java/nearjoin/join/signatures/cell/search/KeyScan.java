package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;

import java.util.Arrays;

/**
 * Lets the probes of one key meet its held rows, a {@link KeyMatrix} at a time. What {@link
 * ProbeFilter} lets pass is tested by its symbols, and only then are the rows themselves fetched.
 * For one thread, which must not wait for other steps until it has closed this.
 */
final class KeyScan implements AutoCloseable {
  /** A thread's memory, which outlasts its scans. */
  static final class Buffers {
    private final KeyMatrix matrix = new KeyMatrix();
    private final Hits hits = new Hits();
    private final int[] chosen = new int[Hits.MOST];
    private final long[] probes;

    Buffers(long mostBytes) {
      probes = new long[Math.clamp(mostBytes / Long.BYTES, 1 << 11, 1 << 18)];
    }
  }

  /** A probe with so many partners is among look-alikes, which another search handles better. */
  private static final int DENSE_HITS = 12;

  /** A key is given up if one pair in so many is of look-alikes. */
  private static final int PAIRS_PER_DENSE_HIT = 8;

  private final KeyPass pass;
  private final KeyMatrix matrix;
  private final Hits hits;
  private final int[] chosen;
  private final long[] probeRows;
  private final int stride;
  private final int strideBits;
  private final int slot = MatrixMemory.take();
  private final int[] partners = new int[DENSE_HITS];
  private final long[] deferred = new long[WORDS];

  // The entries of the probes that are gathered, and of the rows in the matrix.
  private long[] probes = {};
  private int firstProbe;
  private long[] held = {};
  private int firstHeld;

  private long denseHits;
  private long probesRun;

  KeyScan(KeyPass pass, Buffers buffers) {
    this.pass = pass;
    matrix = buffers.matrix;
    hits = buffers.hits;
    chosen = buffers.chosen;
    probeRows = buffers.probes;
    stride = pass.probes.stride;
    strideBits = Integer.numberOfTrailingZeros(stride);
  }

  /** Room for 256 packed rows, which is free between runs. */
  long[] spareRows() {
    return probeRows;
  }

  void run(KeyGroups.Side probeSide, KeyGroups.Side heldSide) {
    probes = probeSide.entries();
    held = heldSide.entries();
    int most = probeRows.length >>> strideBits;
    for (firstProbe = probeSide.from(); firstProbe < probeSide.to(); firstProbe += most) {
      int count = Math.min(most, probeSide.to() - firstProbe);
      pass.probes.gather(probes, firstProbe, count, probeRows);
      for (firstHeld = heldSide.from(); firstHeld < heldSide.to(); firstHeld += KeyMatrix.ROWS) {
        if (!meet(firstProbe + count, Math.min(KeyMatrix.ROWS, heldSide.to() - firstHeld))) {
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
  private boolean meet(int endProbe, int rows) {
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
    matrix.load(pass.held, held, firstHeld, rows, slot);
    denseHits = 0;
    probesRun = 0;
    for (int to; from < end; from = to) {
      to = KeyEntry.endOfSize(probes, from, end);
      int size = KeyEntry.size(probes[from]);
      int leastPartner = Math.max(leastSize, pass.filter.leastPartners[size]);
      if (leastPartner <= KeyEntry.size(last)) {
        probe(from, to, size, pass.pairs.skips(size, leastPartner));
      }
    }
    if (denseHits > 0) {
      deferHeld();
    }
    return PAIRS_PER_DENSE_HIT * denseHits <= probesRun * KeyMatrix.ROWS;
  }

  /** For probes of one size. */
  private void probe(int first, int end, int size, int mostSkips) {
    boolean hasStarted = false;
    for (int from = first; from < end; from += Hits.MOST) {
      int count = choose(from, Math.min(end, from + Hits.MOST), mostSkips);
      if (count > 0) {
        if (!hasStarted) {
          ProbeFilter.start(matrix, pass.filter.needed[size], hits);
          hasStarted = true;
        }
        probesRun += count;
        int found = ProbeFilter.run(slot, probeRows, chosen, count, pass.filter.longs[size], hits);
        for (int hit = 0; hit < found; hit++) {
          follow(hit);
        }
      }
    }
  }

  private int choose(int from, int to, int mostSkips) {
    int count = 0;
    for (int i = from; i < to; i++) {
      chosen[count] = (i - firstProbe) << strideBits;
      count += (KeyEntry.skips(probes[i]) - mostSkips - 1) >>> 31;
    }
    return count;
  }

  private void follow(int hit) {
    int start = hits.probes[hit] >>> Byte.SIZE;
    long probe = probes[firstProbe + (start >>> strideBits)];
    int lastPassedOver = pass.pairs.self ? KeyEntry.row(probe) : -1;
    int count = 0;
    for (int words = hits.probes[hit] & 0xff; words != 0; words &= words - 1) {
      int word = Integer.numberOfTrailingZeros(words);
      for (long rest = hits.rows[hit * WORDS + word]; rest != 0; rest &= rest - 1) {
        int row = KeyMatrix.row(word, Long.numberOfTrailingZeros(rest));
        long other = held[firstHeld + row];
        if (KeyEntry.row(other) > lastPassedOver
            && mayMatch(probe, start, other, row << strideBits)) {
          partners[count++] = KeyEntry.row(other);
          if (count == DENSE_HITS) {
            defer(probe, hit);
            return;
          }
        }
      }
    }
    if (count > 0) {
      offer(KeyEntry.row(probe), count);
    }
  }

  /** Walks the row that may skip less, since a stranger soon uses that up. */
  private boolean mayMatch(long probe, int probeStart, long other, int otherStart) {
    int probeSkips = pass.pairs.skips(KeyEntry.size(probe), KeyEntry.size(other));
    int otherSkips =
        probeSkips
            + KeyEntry.size(other)
            - KeyEntry.size(probe)
            - PackedRows.skipped(matrix.rows, otherStart);
    if (((probeSkips - KeyEntry.skips(probe)) | otherSkips) < 0) {
      return false;
    }
    probeSkips -= PackedRows.skipped(probeRows, probeStart);
    int common =
        Math.min(
            PackedRows.symbols(probeRows, probeStart) - probeSkips,
            PackedRows.symbols(matrix.rows, otherStart) - otherSkips);
    return probeSkips <= otherSkips
        ? shares(probeRows, probeStart, probeSkips, common, matrix.rows, otherStart)
        : shares(matrix.rows, otherStart, otherSkips, common, probeRows, probeStart);
  }

  private boolean shares(long[] x, int startX, int skips, int common, long[] y, int startY) {
    int left = skips;
    for (int position = 0; position < skips + common && left >= 0; position++) {
      int symbol = Symbols.at(x, startX, position);
      int occurs = Symbols.occurs(symbol, y, startY);
      if (stride == PackedRows.WIDE) {
        occurs |= Symbols.occurs(symbol, y, startY + PackedRows.NARROW);
      }
      left += occurs - 1;
    }
    return left >= 0;
  }

  private void offer(int probe, int count) {
    Rows x = pass.probes.sources;
    Rows y = pass.held.sources;
    for (int i = 0; i < count; i++) {
      pass.workspace.offer(x.data(), x.address(probe), y.data(), y.address(partners[i]));
    }
  }

  private void defer(long probe, int hit) {
    pass.probes.defer(KeyEntry.row(probe));
    for (int word = 0; word < WORDS; word++) {
      deferred[word] |= hits.rows[hit * WORDS + word];
      denseHits += Long.bitCount(hits.rows[hit * WORDS + word]);
    }
  }

  private void deferHeld() {
    for (int word = 0; word < WORDS; word++) {
      for (long rest = deferred[word]; rest != 0; rest &= rest - 1) {
        int row = KeyMatrix.row(word, Long.numberOfTrailingZeros(rest));
        pass.held.defer(KeyEntry.row(held[firstHeld + row]));
      }
    }
    Arrays.fill(deferred, 0);
  }

  private static void deferAll(PackedRows rows, KeyGroups.Side side) {
    for (int i = side.from(); i < side.to(); i++) {
      rows.defer(KeyEntry.row(side.entries()[i]));
    }
  }
}
