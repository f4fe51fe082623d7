package nearjoin.results.segment;

import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import nearjoin.results.PairSink;
import nearjoin.results.PairTable;
import nearjoin.results.Score;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/** A segment's listed pairs, sorted by cluster, then by first record, and then by second. */
public final class SegmentPairs {
  private final PackedNumbers clusterStarts;
  private final PackedNumbers firsts;
  private final PackedNumbers seconds;
  private final PackedNumbers overlaps;
  private final PackedNumbers unions;

  SegmentPairs(PagedReader in) {
    clusterStarts = in.numbers();
    firsts = in.numbers();
    seconds = in.numbers();
    overlaps = in.numbers();
    unions = in.numbers();
  }

  static void write(PairTable pairs, SegmentClusters.Numbering clusters, PagedWriter out) {
    Buckets sorted =
        Buckets.of(
            pairs.size(), clusters.count(), at -> clusters.clusterOfRecord()[pairs.first(at)]);
    out.numbers(sorted.starts());
    for (IntUnaryOperator column :
        List.<IntUnaryOperator>of(pairs::first, pairs::second, pairs::overlap, pairs::union)) {
      out.numbers(pairs.size(), at -> column.applyAsInt(sorted.items()[at]));
    }
  }

  public int count() {
    return firsts.size();
  }

  public int count(int cluster) {
    return clusterStarts.getInt(cluster + 1) - clusterStarts.getInt(cluster);
  }

  /** Reports the pairs of the clusters from one number up to another, with records shifted. */
  public void forEach(int fromCluster, int toCluster, int shift, PairSink sink) {
    int end = clusterStarts.getInt(toCluster);
    for (int pair = clusterStarts.getInt(fromCluster); pair < end; pair++) {
      sink.accept(
          shift + firsts.getInt(pair),
          shift + seconds.getInt(pair),
          overlaps.getInt(pair),
          unions.getInt(pair));
    }
  }

  /** Takes {@code a < b}. */
  public Optional<Score> score(int cluster, int a, int b) {
    int end = clusterStarts.getInt(cluster + 1);
    int from = firsts.firstAtLeast(a, clusterStarts.getInt(cluster), end);
    int to = firsts.firstAtLeast(a + 1L, from, end);
    int pair = seconds.firstAtLeast(b, from, to);
    return pair < to && seconds.getInt(pair) == b
        ? Optional.of(new Score(overlaps.getInt(pair), unions.getInt(pair)))
        : Optional.empty();
  }
}
