package nearjoin.results.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.results.NumberColumn;
import nearjoin.results.format.PackedNumbers;
import nearjoin.results.format.PagedReader;
import nearjoin.results.format.PagedWriter;

/**
 * A segment's clusters, numbered from 0. A block's member that matches no other is a cluster of one
 * here. Clusters of one size and birth are neighbours, so that they are listed without sorting.
 */
public final class SegmentClusters {
  private static final int SIZE_BITS = 24;
  private static final int MOST_SIZE = (1 << SIZE_BITS) - 1;

  private final List<Range> ranges;
  private final PackedNumbers clusterOfRecord;
  private final PackedNumbers memberStarts;
  private final PackedNumbers members;
  private final PackedNumbers lowestPercents;
  private final PackedNumbers highestPercents;

  /**
   * The clusters from one number up to another.
   *
   * @param size how many records each has
   * @param birth the generation in which each last gained or lost a record
   */
  public record Range(int from, int to, int size, int birth) {}

  /** Each record's cluster, and how many there are. */
  record Numbering(int[] clusterOfRecord, int count) {}

  SegmentClusters(PagedReader in) {
    ByteReader directory = in.directory();
    ranges =
        directory.list(
            () ->
                new Range(
                    directory.smallNumber(),
                    directory.smallNumber(),
                    directory.smallNumber(),
                    directory.smallNumber()));
    clusterOfRecord = in.numbers();
    memberStarts = in.numbers();
    members = in.numbers();
    lowestPercents = in.numbers();
    highestPercents = in.numbers();
  }

  /** With the {@link SegmentPairs}, which follow the clusters and are sorted by them. */
  static void write(Graph graph, PagedWriter out) {
    int[] roots = graph.roots();
    int[] sizes = new int[roots.length];
    int[] births = new int[roots.length];
    for (int record = 0; record < roots.length; record++) {
      sizes[roots[record]]++;
      int latest = Math.max(graph.births()[record], graph.clusterBirths()[record]);
      births[roots[record]] = Math.max(births[roots[record]], latest);
    }
    int[] order = inOrder(sizes, births);
    int[] clusters = new int[roots.length];
    List<Range> ranges = new ArrayList<>();
    for (int cluster = 0, from = 0; cluster < order.length; cluster++) {
      int root = order[cluster];
      clusters[root] = cluster;
      int next = cluster + 1;
      if (next == order.length
          || sizes[order[next]] != sizes[root]
          || births[order[next]] != births[root]) {
        ranges.add(new Range(from, next, sizes[root], births[root]));
        from = next;
      }
    }
    Arrays.setAll(clusters, record -> clusters[roots[record]]);
    ByteWriter directory = out.directory();
    directory.list(
        ranges,
        it -> directory.number(it.from()).number(it.to()).number(it.size()).number(it.birth()));
    out.inParallel(
        List.of(
            it -> {
              Buckets members =
                  Buckets.of(clusters.length, order.length, record -> clusters[record]);
              it.numbers(clusters).numbers(members.starts()).numbers(members.items());
            },
            it -> {
              ScoreRanges scores = new ScoreRanges(graph, clusters, order.length);
              it.numbers(order.length, scores::lowestPercent)
                  .numbers(order.length, scores::highestPercent);
            },
            it -> SegmentPairs.write(graph.listed(), new Numbering(clusters, order.length), it)));
  }

  public int count() {
    return lowestPercents.size();
  }

  public List<Range> ranges() {
    return ranges;
  }

  public Range rangeOf(int cluster) {
    return ranges.get(
        NumberColumn.firstAtLeast(cluster + 1L, ranges.size(), at -> ranges.get(at).to()));
  }

  public int of(int record) {
    return clusterOfRecord.getInt(record);
  }

  public int size(int cluster) {
    return memberStarts.getInt(cluster + 1) - memberStarts.getInt(cluster);
  }

  /** Ascending. */
  public int[] members(int cluster) {
    int start = memberStarts.getInt(cluster);
    int[] records = new int[memberStarts.getInt(cluster + 1) - start];
    Arrays.setAll(records, at -> members.getInt(start + at));
    return records;
  }

  public int lowestPercent(int cluster) {
    return lowestPercents.getInt(cluster);
  }

  /** Those with a pair that scores at least this. */
  public BitSet reaching(int percent) {
    return highestPercents.between(percent, 100, 0, count());
  }

  /** Those with a pair that scores under this. */
  public BitSet under(int percent) {
    return lowestPercents.between(0, percent - 1L, 0, count());
  }

  public int highestPercent(int cluster) {
    return highestPercents.getInt(cluster);
  }

  /**
   * The clusters' first records. The keys only bring like clusters together, so they may be cut.
   */
  private static int[] inOrder(int[] sizes, int[] births) {
    long[] keys =
        IntStream.range(0, sizes.length)
            .filter(root -> sizes[root] > 0)
            .mapToLong(
                root ->
                    ((long) (births[root] & 0xff) << SIZE_BITS
                                | Math.max(0, MOST_SIZE - sizes[root]))
                            << 31
                        | root)
            .toArray();
    Arrays.parallelSort(keys);
    return Arrays.stream(keys).mapToInt(key -> (int) (key & Integer.MAX_VALUE)).toArray();
  }
}
