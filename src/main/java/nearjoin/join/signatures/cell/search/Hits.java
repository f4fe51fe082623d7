package nearjoin.join.signatures.cell.search;

/** What a {@link ProbeFilter} lets pass. A set of held rows has the layout of a column. */
final class Hits {
  /** The most probes in one run of the filter. */
  static final int MOST = 1 << 9;

  /** The rows that may be hits. */
  final long[] wanted;

  final int[] probes = new int[MOST];

  /** For each of those probes, the rows that it hit. */
  final long[] rows;

  Hits(int words) {
    wanted = new long[words];
    rows = new long[MOST * words];
  }

  int count(int hit) {
    int total = 0;
    for (int word = 0; word < wanted.length; word++) {
      total += Long.bitCount(rows[hit * wanted.length + word]);
    }
    return total;
  }
}
