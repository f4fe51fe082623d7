package nearjoin.join.signatures.cell.search;

import java.util.Arrays;

/**
 * Follows up the rows that a {@link CountFilter} let pass for one probe. It drops those with the
 * probe's label, counts the others' common ranks in full, and gives the rest the exact test.
 */
final class HitTest {
  private final Workspace workspace;
  private final PairSink sink;
  private final BitMatrix matrix;

  /** For each word of the matrix, some rows that have had one label. */
  private final long[] labelled;

  private final int[] labels;

  /**
   * How many more words may be counted in full, or rows fail the exact test, which takes as long.
   */
  long falseHitsLeft;

  HitTest(Workspace workspace, BitMatrix matrix) {
    this.workspace = workspace;
    this.matrix = matrix;
    sink = workspace.sink;
    labelled = new long[matrix.words];
    labels = new int[matrix.words];
  }

  void reset() {
    Arrays.fill(labelled, 0);
  }

  /**
   * @param ifHeldEnds the fewest common ranks, if the held row's signature ends first
   * @param counted how many the filter has looked for, beyond those known
   */
  void run(SortedRows probes, int probe, int mostSkips, int ifHeldEnds, int known, int counted) {
    char[] data = probes.data;
    int at = probes.addresses[probe];
    int most = Math.min(Row.length(data, at) - mostSkips, BitMatrix.MOST_COUNT + known);
    int common = Math.min(ifHeldEnds, most);
    // Up to the first end of a held row, every rank of the probe is common or a skip.
    while (common < most && data[at + Math.max(0, mostSkips + common)] <= matrix.firstEnd) {
      common++;
    }
    for (int word = 0; word < matrix.words; word++) {
      long hits = matrix.hits[word];
      if ((hits & labelled[word]) != 0 && sink.label(Row.number(data, at)) == labels[word]) {
        hits &= ~labelled[word];
      }
      if (hits != 0 && common - known > counted) {
        int end = at + mostSkips + common;
        falseHitsLeft--;
        hits &= matrix.atLeast(word, data, probes.firstRanks[probe], end, common - known);
      }
      if (hits != 0) {
        test(data, at, word, hits);
      }
    }
  }

  private void test(char[] data, int at, int word, long hits) {
    int number = Row.number(data, at);
    int label = sink.label(number);
    for (long rest = hits; rest != 0; rest &= rest - 1) {
      int other = matrix.address(word, Long.numberOfTrailingZeros(rest));
      int otherNumber = Row.number(matrix.data, other);
      if (label != PairSink.NO_LABEL && label == sink.label(otherNumber)) {
        labelled[word] = (labels[word] == label ? labelled[word] : 0) | Long.lowestOneBit(rest);
        labels[word] = label;
      } else if (workspace.inDoubt(data, at, matrix.data, other)) {
        sink.accept(number, otherNumber);
        label = sink.label(number);
      } else {
        falseHitsLeft--;
      }
    }
  }
}
