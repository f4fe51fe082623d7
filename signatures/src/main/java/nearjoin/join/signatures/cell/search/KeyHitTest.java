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
  private final KeyMatrix matrix;
  private final Hits hits;
  private final SymbolMarks marks = new SymbolMarks();
  private final int[] rows = new int[KeyMatrix.MOST_ROWS];
  private final int stride;
  private final int[] partners = new int[DENSE_HITS];
  private final long[] deferred = new long[WORDS];

  KeyHitTest(KeyPass pass, KeyMatrix matrix, Hits hits) {
    this.matrix = matrix;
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
    marks.begin(start);
    int hitRows = listRows(hits.lanes, hit * WORDS, hits.probes[hit] & 0xff);
    for (int i = 0; i < hitRows; i++) {
      int otherStart = heldRows + rows[i] * stride;
      // A probe hits its own lane, which says nothing of the filter.
      testedHits += number(otherStart) == lastPassedOver ? 1 - matrix.fold : 1;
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
    if (count > 0) {
      offer(start, count);
    }
  }

  /**
   * Lists the rows of a set of lanes, and returns how many they are.
   *
   * @param words a bit for each word of the set that is to be read
   */
  private int listRows(long[] lanes, int from, int words) {
    int count = 0;
    for (int left = words; left != 0; left &= left - 1) {
      int word = Integer.numberOfTrailingZeros(left);
      for (long rest = lanes[from + word]; rest != 0; rest &= rest - 1) {
        int lane = KeyMatrix.lane(word, Long.numberOfTrailingZeros(rest));
        int row = matrix.laneStarts[lane];
        do {
          rows[count++] = row;
        } while (Integer.compareUnsigned(++row, matrix.laneStarts[lane + 1]) < 0);
      }
    }
    return count;
  }

  /** If a pair shares n symbols and a row may skip s, they are among its first s + n. */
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
    int common = PackedRows.symbols(ROWS, footer) - probeSkips;
    int otherSymbols = PackedRows.symbols(ROWS, otherFooter);
    if (!pass.pairs.probesEndFirst) {
      common = Math.min(common, otherSymbols - otherSkips);
      otherSymbols = Math.max(0, otherSkips + common);
    }
    marks.mark(Math.max(0, probeSkips + common));
    return marks.count(otherStart, otherSymbols) >= common;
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
      deferred[word] |= hits.lanes[hit * WORDS + word];
      denseHits += Long.bitCount(hits.lanes[hit * WORDS + word]);
    }
  }

  /** Must follow a matrix's last hit. */
  void deferHeld(int heldRows) {
    int count = listRows(deferred, 0, (1 << WORDS) - 1);
    for (int i = 0; i < count; i++) {
      pass.held.defer(ROWS, heldRows + rows[i] * stride);
    }
    Arrays.fill(deferred, 0);
  }
}
