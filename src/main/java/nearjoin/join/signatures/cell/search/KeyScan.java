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
    int from = probes.firstFrom(pass.workspace.bounds.smallestPartner(matrix.size(0)), first, end);
    int largestSize = matrix.size(matrix.count - 1);
    for (int to; from < end && probes.size(from) < largestSize; from = to) {
      int size = probes.size(from);
      to = probes.firstFrom(size + 1, from, end);
      if (plan.largestNearPartners[size] < largestSize) {
        int firstRow = matrix.rowsBelow(plan.largestNearPartners[size] + 1);
        probeFar(from, to, firstRow, matrix.rowsBelow(plan.largestPartners[size] + 1));
      }
    }
  }

  /** Far partners share few ranks only if they end early, and most don't. */
  private void probeFar(int from, int to, int firstRow, int endRow) {
    if (firstRow >= endRow) {
      return;
    }
    int size = probes.size(from);
    int skips = plan.skips(size, matrix.size(firstRow));
    int firstEnd = matrix.firstEnd(firstRow, endRow);
    matrix.range(firstRow, endRow, hits.wanted);
    for (int probe = from; probe < to; probe++) {
      if (probes.skips(probe) <= skips) {
        int at = probes.address(probe);
        int common = Row.countUpTo(probes.data, at, firstEnd) - skips;
        int needed = Math.min(Math.max(plan.fewestCommon[size], common), ProbeFilter.MOST_COUNT);
        probe(probe, probe + 1, Math.max(1, skips - pass.passed(probes.data, at) + needed), needed);
      }
    }
  }

  private void probe(int first, int end, int width, int needed) {
    for (int from = first; from < end; from += Hits.MOST) {
      int to = Math.min(end, from + Hits.MOST);
      int found = ProbeFilter.run(slot, probes, from, to, width, needed, hits);
      for (int hit = 0; hit < found; hit++) {
        test(hit);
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

  private void test(int hit) {
    int at = probes.address(hits.probes[hit]);
    int count = hits.count(hit);
    if (count < DENSE_HITS) {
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
