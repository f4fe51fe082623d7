package nearjoin.results.segment;

import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.PairTotals;

/** A result's figures, which a night corrects for just the clusters that it rewrites. */
public final class Totals {
  private final PairTotals pairs = new PairTotals();
  private final SortedMap<String, Long> pairsByOffice = new TreeMap<>();

  public PairTotals pairs() {
    return pairs;
  }

  /** A pair counts for both of its offices. */
  public SortedMap<String, Long> pairsByOffice() {
    return Collections.unmodifiableSortedMap(pairsByOffice);
  }

  public void add(Totals other) {
    pairs.add(other.pairs, 1);
    other.pairsByOffice.forEach(this::add);
  }

  /** Adds a graph's pairs if {@code sign} is 1, and subtracts them if it is -1. */
  public void add(Graph graph, int sign) {
    RecordTable records = graph.records();
    long[] checksums = new long[records.size()];
    Arrays.parallelSetAll(checksums, records::checksum);
    graph
        .listed()
        .forEach(
            b -> checksums[b],
            (a, b, overlap, union) ->
                pairs.add(overlap, union, sign, sign * checksums[a] * checksums[b]));
    graph.blocks().forEach(counted -> pairs.add(counted.counts().total(), sign));
    int[] partners = graph.partnerCounts();
    for (String office : records.offices()) {
      add(office, sign * records.ofOffice(office).mapToLong(at -> partners[at]).sum());
    }
  }

  void write(ByteWriter out) {
    pairs.write(out);
    out.list(pairsByOffice.entrySet(), it -> out.text(it.getKey()).number(it.getValue()));
  }

  static Totals read(ByteReader in) {
    Totals totals = new Totals();
    totals.pairs.add(PairTotals.read(in), 1);
    for (int left = in.count(); left > 0; left--) {
      totals.add(in.text(), in.number());
    }
    return totals;
  }

  private void add(String office, long more) {
    if (pairsByOffice.merge(office, more, Long::sum) == 0) {
      pairsByOffice.remove(office);
    }
  }
}
