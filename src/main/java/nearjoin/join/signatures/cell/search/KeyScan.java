package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Lets a group of {@link Probes} meet a {@link KeyMatrix}. If a pair shares n ranks and the probe
 * may skip s, they share n of the probe's first s + n. The rows that do are its hits, and get the
 * exact test. For one task.
 */
final class KeyScan {
  /** A probe with so many hits is among look-alikes, which another search handles better. */
  private static final int DENSE_HITS = 12;

  /** A filter that counts fewer ranks lets many strangers pass, and says little of look-alikes. */
  private static final int SHARP_COUNT = 6;

  private final KeyPass pass;
  private final KeyPlan plan;
  private final Probes probes;
  private final KeyMatrix matrix;
  private final Hits hits;
  private final int slot;
  private final char[] heldData;
  private final long[] deferred;

  /** The groups whose pairs are mostly look-alikes. All their rows are deferred. */
  private final boolean[] abandoned;

  private long denseHits;

  KeyScan(KeyPass pass, Probes probes, KeyMatrix matrix, Hits hits, int slot) {
    this.pass = pass;
    this.probes = probes;
    this.matrix = matrix;
    this.hits = hits;
    this.slot = slot;
    plan = pass.plan;
    heldData = plan.held.rows.data();
    deferred = new long[hits.wanted.length];
    abandoned = new boolean[probes.groups];
  }

  /** The matrix has selected its rows. */
  void run(int group) {
    int start = probes.start(group);
    int end = probes.end(group);
    if (abandoned[group]) {
      matrix.range(0, matrix.count, deferred);
    } else {
      Arrays.fill(deferred, 0);
      denseHits = 0;
      matrix.fill(slot, pass.columns);
      probeNear(start, probes.firstFar(group));
      probeNear(probes.firstFar(group), end);
      probeFar(probes.firstFar(group), end);
      abandoned[group] = 2 * denseHits > (long) matrix.count * (end - start);
      for (int probe = start; abandoned[group] && probe < end; probe++) {
        pass.deferredProbes.add(probes.address(probe));
      }
    }
    matrix.forEach(deferred, 0, row -> pass.deferredHeld.add(matrix.address(row)));
  }

  private void probeNear(int first, int last) {
    int leastSize = matrix.size(0);
    int from = probes.firstFrom(plan.firstNearProbes[leastSize], first, last);
    int end = probes.firstFrom(plan.lastProbes[matrix.size(matrix.count - 1)] + 1, from, last);
    matrix.range(0, matrix.count, hits.wanted);
    for (int to; from < end; from = to) {
      int size = probes.size(from);
      int lastSize = Math.min(plan.lastAlike[size], probes.size(end - 1));
      to = probes.firstFrom(lastSize + 1, from, end);
      probe(from, to, plan.nearWidth(size, lastSize, leastSize), plan.counted[size]);
    }
  }

  private void probeFar(int first, int end) {
    int leastSize = matrix.size(0);
    int largestSize = matrix.size(matrix.count - 1);
    int from = probes.firstFrom(pass.workspace.bounds.smallestPartner(leastSize), first, end);
    while (from < end && probes.size(from) < largestSize) {
      int size = probes.size(from);
      int to = probes.firstFrom(size + 1, from, end);
      int least = Math.max(leastSize, plan.largestNearPartners[size] + 1);
      int largest = Math.min(largestSize, plan.largestPartners[size]);
      if (least <= largest) {
        probeFar(from, to, least, largest);
      }
      from = to;
    }
  }

  /** For probes of one size, and a range of their partners' sizes. */
  private void probeFar(int from, int to, int least, int largest) {
    int size = probes.size(from);
    int skips = plan.skips(size, least);
    int fewestCommon = -1;
    int firstEnd = -1;
    for (int probe = from; probe < to; probe++) {
      if (probes.skips(probe) > skips) {
        continue;
      } else if (fewestCommon < 0) {
        int firstRow = matrix.rowsBelow(least);
        int endRow = matrix.rowsBelow(largest + 1);
        if (firstRow == endRow) {
          return;
        }
        matrix.range(firstRow, endRow, hits.wanted);
        fewestCommon = plan.fewestCommon(size, least, matrix.size(endRow - 1));
        firstEnd = fewestCommon < SHARP_COUNT ? matrix.firstEnd(firstRow, endRow) : -1;
      }
      int common = fewestCommon;
      if (firstEnd >= 0) {
        // A partner shares so few ranks only if it ends early, and most don't.
        common =
            Math.max(common, Row.countUpTo(probes.data, probes.address(probe), firstEnd) - skips);
      }
      int needed = Math.min(common, ProbeFilter.MOST_COUNT);
      probe(probe, probe + 1, skips - plan.probes.leastPassed[size] + needed, needed);
    }
  }

  private void probe(int first, int end, int width, int needed) {
    for (int from = first; from < end; from += Hits.MOST) {
      int to = Math.min(end, from + Hits.MOST);
      int found = ProbeFilter.run(slot, probes, from, to, width, needed, hits);
      for (int hit = 0; hit < found; hit++) {
        follow(hit, needed < SHARP_COUNT ? 4 * DENSE_HITS : DENSE_HITS);
      }
    }
  }

  /** Most hits fail a count of all the probe's columns, and then neither row need be fetched. */
  private void test(int probe, int row) {
    int size = probes.size(probe);
    int from = probe * probes.stride + Probes.HEADER;
    int longs = probes.stride - Probes.HEADER;
    int needed = plan.fewestCommonIn(longs * ProbeFilter.PER_LONG, size, matrix.size(row));
    if (matrix.count(slot, row, probes.records, from, from + longs) >= needed) {
      pass.workspace.offer(probes.data, probes.address(probe), heldData, matrix.address(row));
    }
  }

  private void follow(int hit, int mostHits) {
    int at = probes.address(hits.probes[hit]);
    int count = hits.count(hit);
    if (count < mostHits) {
      matrix.forEach(hits.rows, hit * deferred.length, row -> test(hits.probes[hit], row));
      return;
    }
    denseHits += count;
    pass.deferredProbes.add(at);
    for (int word = 0; word < deferred.length; word++) {
      deferred[word] |= hits.rows[hit * deferred.length + word];
    }
  }
}
