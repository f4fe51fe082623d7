package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.MatrixMemory.ROWS;
import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;

import java.util.Arrays;

/**
 * Lets the probes of one key meet its held rows, a {@link KeyMatrix} at a time. What {@link
 * ProbeFilter} lets pass is tested by its symbols, and only then are the rows themselves fetched.
 * For one thread, which must not wait for other steps until it has closed this.
 */
final class KeyScan implements AutoCloseable {

  /** A probe with so many partners is among look-alikes, which another search handles better. */
  private static final int DENSE_HITS = 12;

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
  private final int[] partners = new int[DENSE_HITS];
  private final long[] deferred = new long[WORDS];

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

  private long denseHits;
  private long probesRun;
  private long testedHits;

  KeyScan(KeyPass pass) {
    this.pass = pass;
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
    denseHits = 0;
    probesRun = 0;
    testedHits = 0;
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
    long denseBefore = denseHits;
    for (int to; from < end && !isAmongLookAlikes(); from = to) {
      to = KeyEntry.endOfSize(probes, from, end);
      int size = KeyEntry.size(probes[from]);
      int leastPartner = Math.max(leastSize, pass.filter.leastPartners[size]);
      if (leastPartner <= KeyEntry.size(last)) {
        probe(from, to, leastPartner, Math.max(leastPartner, smallSize));
      }
    }
    if (denseHits > denseBefore) {
      deferHeld();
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
    return PAIRS_PER_DENSE_HIT * (testedHits + (isLarge ? denseHits : 0))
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
          follow(hit);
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

  private void follow(int hit) {
    int start = chosen[hits.probes[hit] >>> Byte.SIZE];
    long probe = probes[firstProbe + ((start - probeRows) >>> strideBits)];
    if (hits.count(hit) >= DENSE_HITS && pass.probes.isDeferred(ROWS, start)) {
      defer(start, hit);
      return;
    }
    int lastPassedOver = pass.pairs.self ? KeyEntry.row(probe) : -1;
    int count = 0;
    for (int words = hits.probes[hit] & 0xff; words != 0; words &= words - 1) {
      int word = Integer.numberOfTrailingZeros(words);
      for (long rest = hits.rows[hit * WORDS + word]; rest != 0; rest &= rest - 1) {
        int row = KeyMatrix.row(word, Long.numberOfTrailingZeros(rest));
        long other = held[firstHeld + row];
        int otherStart = heldRows + (row << strideBits);
        testedHits++;
        if (KeyEntry.row(other) > lastPassedOver && mayMatch(probe, start, other, otherStart)) {
          partners[count++] = otherStart;
          if (count == DENSE_HITS) {
            offer(start, count);
            count = 0;
            if (isInDoubt(start, otherStart)) {
              defer(start, hit);
              return;
            }
          }
        }
      }
    }
    if (count > 0) {
      offer(start, count);
    }
  }

  /** Walks the row that may skip less, since a stranger soon uses that up. */
  private boolean mayMatch(long probe, int probeStart, long other, int otherStart) {
    int probeSkips = pass.pairs.skips(KeyEntry.size(probe), KeyEntry.size(other));
    int footer = pass.probes.footer(probeStart);
    int otherFooter = pass.held.footer(otherStart);
    int otherSkips =
        probeSkips
            + KeyEntry.size(other)
            - KeyEntry.size(probe)
            - PackedRows.skipped(ROWS, otherFooter);
    if (((probeSkips - KeyEntry.skips(probe)) | otherSkips) < 0) {
      return false;
    }
    probeSkips -= PackedRows.skipped(ROWS, footer);
    if (pass.pairs.probesEndFirst) {
      return shares(
          probeStart, probeSkips, PackedRows.symbols(ROWS, footer) - probeSkips, otherStart);
    }
    int common =
        Math.min(
            PackedRows.symbols(ROWS, footer) - probeSkips,
            PackedRows.symbols(ROWS, otherFooter) - otherSkips);
    boolean walksProbe = probeSkips <= otherSkips;
    return shares(
        walksProbe ? probeStart : otherStart,
        Math.min(probeSkips, otherSkips),
        common,
        walksProbe ? otherStart : probeStart);
  }

  private boolean shares(int start, int skips, int common, int otherStart) {
    long symbols = -1L >>> (Long.SIZE - stride + PackedRows.FOOTER);
    int left = skips;
    for (int at = start; at < start + skips + common && left >= 0; at++) {
      long positions = Symbols.positionsOf(ROWS[at], ROWS, otherStart);
      if (stride == PackedRows.WIDE) {
        positions |= Symbols.positionsOf(ROWS[at], ROWS, otherStart + Symbols.LINE) << Symbols.LINE;
      }
      left -= (int) (((positions & symbols) - 1) >>> 63);
    }
    return left >= 0;
  }

  private boolean isInDoubt(int start, int otherStart) {
    return pass.workspace.inDoubt(
        pass.probes.data(), address(start), pass.held.data(), address(otherStart));
  }

  private void offer(int start, int count) {
    for (int i = 0; i < count; i++) {
      if (office(start) != office(partners[i])) {
        pass.workspace.offer(
            pass.probes.data(), address(start), pass.held.data(), address(partners[i]));
      }
    }
  }

  private int office(int start) {
    return PackedRows.office(ROWS, pass.held.footer(start));
  }

  private int address(int start) {
    return PackedRows.address(ROWS, pass.held.footer(start));
  }

  private void defer(int start, int hit) {
    pass.probes.defer(ROWS, start);
    for (int word = 0; word < WORDS; word++) {
      deferred[word] |= hits.rows[hit * WORDS + word];
      denseHits += Long.bitCount(hits.rows[hit * WORDS + word]);
    }
  }

  private void deferHeld() {
    for (int word = 0; word < WORDS; word++) {
      for (long rest = deferred[word]; rest != 0; rest &= rest - 1) {
        int row = KeyMatrix.row(word, Long.numberOfTrailingZeros(rest));
        pass.held.defer(ROWS, heldRows + (row << strideBits));
      }
    }
    Arrays.fill(deferred, 0);
  }

  private static void deferAll(PackedRows rows, KeyEntries side) {
    for (int i = side.from(); i < side.to(); i++) {
      rows.defer(side.rows(), rows.start(KeyEntry.row(side.entries()[i])));
    }
  }
}
