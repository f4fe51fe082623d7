package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import nearjoin.join.signatures.signature.PairFilter;

/**
 * Tries all pairs of a group. One side is held in {@link BitMatrix}es of rows with like sizes and
 * skips, and the other probes them. If a pair must share n more ranks and the probe may skip s,
 * they share n of its next s + n. That is tested for a small n, then for the full one, and what is
 * left gets the exact test. One for each thread.
 */
final class Scan {
  private static final int MOST_CLASSES = 4;

  private final Workspace workspace;
  private final SizeBounds bounds;
  private final SortedRows held = new SortedRows();
  private final SortedRows others = new SortedRows();
  private final BitMatrix matrix;
  private int[] indexes = {};

  /** For each word of the matrix, some rows that have had one label. */
  private final int[] labels = new int[BitMatrix.WORDS];

  private final long[] labelled = new long[BitMatrix.WORDS];

  Scan(Workspace workspace) {
    this.workspace = workspace;
    bounds = workspace.bounds;
    matrix = new BitMatrix(workspace.offices);
  }

  void run(Group group) {
    boolean holdsLeft = group.left().count() <= group.right().count();
    held.load(holdsLeft ? group.left() : group.right());
    if (!group.self()) {
      others.load(holdsLeft ? group.right() : group.left());
    }
    if (indexes.length < held.count) {
      indexes = new int[held.addresses.length];
    }
    // Rows with many skips have only small partners, so they are better held apart.
    int classes = Math.clamp(held.count / (3 * BitMatrix.ROWS), 1, MOST_CLASSES);
    for (int skipClass = 0; skipClass < classes; skipClass++) {
      int count = select(skipClass, classes);
      for (int from = 0; from < count; from += BitMatrix.ROWS) {
        probe(group, from, Math.min(count, from + BitMatrix.ROWS));
      }
    }
  }

  /** Lists the held rows of one class, by size. */
  private int select(int skipClass, int classes) {
    int count = 0;
    for (int run = 0; run < held.runs; run++) {
      int size = held.runSizes[run];
      int range = size - bounds.smallestPartner(size) + 1;
      int least = (int) ((long) range * skipClass / classes);
      long limit = skipClass == classes - 1 ? Long.MAX_VALUE : range * (skipClass + 1L) / classes;
      for (int i = held.runStarts[run]; i < held.runStarts[run + 1]; i++) {
        if (held.skips[i] >= least && held.skips[i] < limit) {
          indexes[count++] = i;
        }
      }
    }
    return count;
  }

  private void probe(Group group, int from, int to) {
    int leastSize = Row.size(held.data, held.addresses[indexes[from]]);
    int largestPartner = 0;
    int fewestCommon = Integer.MAX_VALUE;
    long weight = Long.MAX_VALUE;
    for (int i = from, previous = -1; i < to; i++) {
      int at = held.addresses[indexes[i]];
      int size = Row.size(held.data, at);
      weight = Math.min(weight, bounds.weight(size, Row.length(held.data, at)));
      if (size != previous) {
        previous = size;
        int shortest = held.runLeastLengths[held.firstRunFrom(size)];
        int reach = bounds.largestPartner(size, held.skips[indexes[i]]);
        largestPartner = Math.max(largestPartner, reach);
        fewestCommon = Math.min(fewestCommon, bounds.fewestCommon(size, shortest));
      }
    }
    SortedRows probes = group.self() ? held : others;
    // Within one side, a pair is found when its later row is held.
    int probeEnd = group.self() ? indexes[to - 1] : probes.count;
    int known = group.common().count();
    matrix.load(held, indexes, from, to, group.common());
    Arrays.fill(labelled, 0);
    for (int run = probes.firstRunFrom(bounds.smallestPartner(leastSize));
        probes.runStarts[run] < probeEnd && probes.runSizes[run] <= largestPartner;
        run++) {
      int size = probes.runSizes[run];
      int mostSkips = bounds.mostSkips(size, leastSize);
      int ifHeldEnds = Math.max(fewestCommon, bounds.fewestCommonWith(weight, size));
      int needed = Math.min(ifHeldEnds, probes.runLeastLengths[run] - mostSkips) - known;
      int counted = Math.clamp(needed, 0, BitMatrix.FILTER_COUNT);
      int end = counted == 0 ? 0 : mostSkips + known + counted;
      int runEnd = Math.min(probeEnd, probes.runStarts[run + 1]);
      for (int probe = probes.runStarts[run];
          (probe = matrix.filter(probes, probe, runEnd, mostSkips, end, counted)) >= 0;
          probe++) {
        examine(probes, probe, mostSkips, ifHeldEnds, known);
      }
    }
    matrix.unload();
  }

  private void examine(SortedRows probes, int probe, int mostSkips, int ifHeldEnds, int known) {
    char[] data = probes.data;
    int at = probes.addresses[probe];
    int needed = Math.min(ifHeldEnds, Row.length(data, at) - mostSkips) - known;
    needed = Math.min(needed, BitMatrix.MOST_COUNT);
    for (int word = 0; word < BitMatrix.WORDS; word++) {
      long hits = matrix.hits[word];
      if ((hits & labelled[word]) != 0
          && workspace.sink.label(Row.number(data, at)) == labels[word]) {
        hits &= ~labelled[word];
      }
      if (hits != 0 && needed > BitMatrix.FILTER_COUNT) {
        int end = at + mostSkips + known + needed;
        hits &= matrix.atLeast(word, data, at + probes.passed[probe], end, needed);
      }
      if (hits != 0) {
        test(data, at, word, hits);
      }
    }
  }

  private void test(char[] data, int at, int word, long hits) {
    PairSink sink = workspace.sink;
    int number = Row.number(data, at);
    int label = sink.label(number);
    for (long rest = hits; rest != 0; rest &= rest - 1) {
      int other = matrix.address(word, Long.numberOfTrailingZeros(rest));
      int otherNumber = Row.number(held.data, other);
      if (label != PairSink.NO_LABEL && label == sink.label(otherNumber)) {
        labelled[word] = (labels[word] == label ? labelled[word] : 0) | Long.lowestOneBit(rest);
        labels[word] = label;
      } else if (inDoubt(workspace.filter, data, at, held.data, other)) {
        sink.accept(number, otherNumber);
        label = sink.label(number);
      }
    }
  }

  static boolean inDoubt(PairFilter filter, char[] x, int atX, char[] y, int atY) {
    int sizeX = Row.size(x, atX);
    int sizeY = Row.size(y, atY);
    return filter.inDoubt(sizeX, x, atX, Row.length(x, atX), sizeY, y, atY, Row.length(y, atY));
  }
}
