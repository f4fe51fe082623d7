package nearjoin.results.query;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import nearjoin.results.PairSink;
import nearjoin.results.RecordTable;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.RecordFinder;

/**
 * The pairs that one result has and another lacks. A pair is known by its rule, offices and ids, so
 * a corrected record that still matches makes no difference. Clusters that both results have in the
 * same segment are not looked at.
 */
public final class PairDifference {
  private final Result result;
  private final Result other;
  private final List<BitSet> ownClusters;
  private final Map<String, RecordFinder> counterparts = new HashMap<>();

  public PairDifference(Result result, Result other) {
    this.result = result;
    this.other = other;
    ownClusters = result.segments().clustersNotIn(other.segments());
    List<BitSet> theirs = other.segments().clustersNotIn(result.segments());
    RecordFinder changed =
        new RecordFinder(
            other.segments().all().stream()
                .filter(it -> !theirs.get(it.place()).isEmpty())
                .toList());
    result.rules().forEach(rule -> counterparts.put(rule, changed.ofRule(rule)));
  }

  /** Reports pairs of the first result's records, with its scores. */
  public void forEach(PairSink sink) {
    for (LiveSegment segment : result.segments().all()) {
      forEachListed(segment, this::counterpart, sink);
      blocks(segment).forEach(block -> block.forEach(sink));
    }
  }

  /** The other result must be a complete one. */
  public long count() {
    return result.segments().all().parallelStream().mapToLong(this::count).sum();
  }

  private long count(LiveSegment segment) {
    LongAdder listed = new LongAdder();
    BitSet clusters = ownClusters.get(segment.place());
    IntUnaryOperator counterpart = this::counterpart;
    if (clusters.cardinality() > segment.clusters().count() / 2) {
      int[] found =
          Objects.requireNonNull(counterparts.get(segment.rule())).withIdsOf(segment, clusters);
      counterpart = record -> found[record - segment.firstRecord()];
    }
    forEachListed(segment, counterpart, (_, _, _, _) -> listed.increment());
    return listed.sum() + blocks(segment).parallel().mapToLong(BlockDifference::count).sum();
  }

  private void forEachListed(LiveSegment segment, IntUnaryOperator counterpart, PairSink sink) {
    segment.forEachListed(
        ownClusters.get(segment.place()),
        (a, b, overlap, union) -> {
          int x = counterpart.applyAsInt(a);
          int y = x == RecordTable.ABSENT ? x : counterpart.applyAsInt(b);
          if (y == RecordTable.ABSENT || other.score(x, y).isEmpty()) {
            sink.accept(a, b, overlap, union);
          }
        });
  }

  private Stream<BlockDifference> blocks(LiveSegment segment) {
    return segment
        .blocksOf(ownClusters.get(segment.place())::get)
        .mapToObj(
            it ->
                new BlockDifference(
                    result.block(segment.firstBlock() + it), other, this::counterpart));
  }

  /** The other result's record with that rule, office and id. */
  private int counterpart(int record) {
    return Objects.requireNonNull(counterparts.get(result.records().rule(record)))
        .withId(result.records().office(record), result.records().storedId(record));
  }
}
