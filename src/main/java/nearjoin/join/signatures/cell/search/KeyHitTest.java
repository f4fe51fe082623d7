package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.MatrixMemory.ROWS;
import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;

import java.util.Arrays;

/**
 * Follows up what {@link ProbeFilter} lets pass. A hit is tested by its symbols, and only then are
 * the rows themselves fetched. Rows are named by where they start in {@link MatrixMemory}.
 */
final class KeyHitTest {
  /** A probe with so many partners is among look-alikes, which another search handles better. */
  private static final int DENSE_HITS = 12;

  long testedHits;

  /** The hits that were left to that search. */
  long denseHits;

  private final KeyPass pass;
  private final Hits hits;
  private final int stride;
  private final int[] partners = new int[DENSE_HITS];
  private final long[] deferred = new long[WORDS];

  KeyHitTest(KeyPass pass, Hits hits) {
    this.pass = pass;
    this.hits = hits;
    stride = pass.held.stride;
  }

  /**
   * @param probe its {@link KeyEntry}
   */
  void follow(int hit, long probe, int start, int heldRows) {
    if (hits.count(hit) >= DENSE_HITS && pass.probes.isDeferred(ROWS, start)) {
      defer(start, hit);
      return;
    }
    int lastPassedOver = pass.pairs.self ? number(start) : -1;
    int count = 0;
    for (int words = hits.probes[hit] & 0xff; words != 0; words &= words - 1) {
      int word = Integer.numberOfTrailingZeros(words);
      for (long rest = hits.rows[hit * WORDS + word]; rest != 0; rest &= rest - 1) {
        int row = KeyMatrix.row(word, Long.numberOfTrailingZeros(rest));

        int otherStart = heldRows + row * stride;
        testedHits++;
        if (number(otherStart) > lastPassedOver && mayMatch(probe, start, otherStart)) {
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
  private boolean mayMatch(long probe, int probeStart, int otherStart) {
    int otherSize = PackedRows.size(ROWS, pass.held.footer(otherStart));
    int probeSkips = pass.pairs.skips(KeyEntry.size(probe), otherSize);
    int footer = pass.probes.footer(probeStart);
    int otherFooter = pass.held.footer(otherStart);
    int otherSkips =
        probeSkips + otherSize - KeyEntry.size(probe) - PackedRows.skipped(ROWS, otherFooter);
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

  private int number(int start) {
    return PackedRows.number(ROWS, pass.held.footer(start));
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

  /** Must follow a matrix's last hit. */
  void deferHeld(int heldRows) {
    for (int word = 0; word < WORDS; word++) {
      for (long rest = deferred[word]; rest != 0; rest &= rest - 1) {
        int row = KeyMatrix.row(word, Long.numberOfTrailingZeros(rest));
        pass.held.defer(ROWS, heldRows + row * stride);
      }
    }
    Arrays.fill(deferred, 0);
  }
}
