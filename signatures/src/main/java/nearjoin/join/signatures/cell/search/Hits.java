package nearjoin.join.signatures.cell.search;

import static nearjoin.join.signatures.cell.search.ProbeFilter.WORDS;

/** What a {@link ProbeFilter} lets pass. A set of lanes has the layout of a column. */
final class Hits {
  /** The most probes in one run of the filter. */
  static final int MOST = 1 << 8;

  /** Five sets: the lanes with each of four bits in their starting counts, and those wanted. */
  final long[] starts = new long[5 * WORDS];

  /** For each probe with hits, its index, and in the low byte a bit for each word with some. */
  final int[] probes = new int[MOST];

  /** For each of those probes, the lanes that it hit. */
  final long[] lanes = new long[MOST * WORDS];

  int count(int hit) {
    int total = 0;
    for (int word = 0; word < WORDS; word++) {
      total += Long.bitCount(lanes[hit * WORDS + word]);
    }
    return total;
  }
}
