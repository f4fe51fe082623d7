package nearjoin.server.review;

import com.carrotsearch.hppc.IntArrayList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;
import nearjoin.server.review.Findings.Finding;

/**
 * The records of some offices that a verdict calls duplicates, by office. It holds only their
 * numbers, and makes a finding when one is read: a page needs twelve of perhaps millions.
 */
final class ConfirmedFindings extends AbstractList<Finding> {
  private final Review review;
  private final IntArrayList records = new IntArrayList();
  private final Map<String, Long> countByOffice = new HashMap<>();

  /** For records of large clusters, a verdict on one of their pairs. */
  private final Map<Integer, VerdictReader.Applied> byPairVerdict = new HashMap<>();

  /** Hashing a large cluster to find its verdict is not worth doing for each of its records. */
  private final Map<Integer, VerdictReader.Applied> byCluster = new HashMap<>();

  ConfirmedFindings(Review review, List<String> offices) {
    this.review = review;
    List<LiveSegment> segments = review.result().segments().all();
    List<BitSet> confirmed = segments.stream().map(it -> confirmedClusters(it, offices)).toList();
    BitSet inConfirmedPairs = new BitSet();
    byPairVerdict.keySet().forEach(inConfirmedPairs::set);
    for (String office : offices) {
      int before = records.size();
      for (int at = 0; at < segments.size(); at++) {
        LiveSegment segment = segments.get(at);
        BitSet clusters = confirmed.get(at);
        IntStream.range(segment.records().start(office), segment.records().end(office))
            .filter(
                it ->
                    clusters.get(segment.clusters().of(it))
                        || inConfirmedPairs.get(segment.firstRecord() + it))
            .forEach(it -> records.add(segment.firstRecord() + it));
      }
      countByOffice.put(office, (long) records.size() - before);
    }
  }

  /** A verdict on the pair itself comes before one on its cluster. */
  static boolean isConfirmed(Review review, int[] pair) {
    VerdictState own = VerdictState.of(review, pair);
    int cluster = review.clusters().numberOf(pair[0]).orElseThrow();
    return (own.verdict() != null
            ? own
            : VerdictState.of(review, review.clusters().get(cluster).records()))
        .is(Verdict.Finding.DUPLICATE);
  }

  Map<String, Long> countByOffice() {
    return countByOffice;
  }

  @Override
  public int size() {
    return records.size();
  }

  @Override
  public Finding get(int index) {
    int record = records.get(index);
    VerdictReader.Applied applied =
        Objects.requireNonNullElseGet(byPairVerdict.get(record), () -> onClusterOf(record));
    int other =
        Arrays.stream(applied.records())
            .filter(it -> it != record && review.result().score(record, it).isPresent())
            .findFirst()
            .orElseThrow();
    PairName name = PairName.of(review.records(), record, other);
    return new Finding(
        Findings.State.CONFIRMED,
        name.officeA(),
        name.idA(),
        name.officeB(),
        name.idB(),
        applied.records().length,
        applied.verdict());
  }

  private VerdictReader.Applied onClusterOf(int record) {
    int number = review.clusters().numberOf(record).orElseThrow();
    return review.clusters().size(number) == 2
        ? onCluster(number)
        : byCluster.computeIfAbsent(number, this::onCluster);
  }

  private VerdictReader.Applied onCluster(int number) {
    int[] members = review.clusters().get(number).records();
    return new VerdictReader.Applied(
        members, Objects.requireNonNull(review.verdicts().on(members)));
  }

  /** Verdicts on whole clusters are indexed. Only larger clusters can have others, on pairs. */
  private BitSet confirmedClusters(LiveSegment segment, List<String> offices) {
    Segments result = review.result().segments();
    BitSet large = segment.live().toBitSet();
    ClusterFilters.sized(3, Long.MAX_VALUE).narrow(result, segment, large);
    if (offices.size() < review.pinned().report().cutoffs().size()) {
      ClusterFilters.withAnyOffice(offices).narrow(result, segment, large);
    }
    review
        .verdicts()
        .within(segment, large::get)
        .filter(
            it -> it.records().length == 2 && it.verdict().finding() == Verdict.Finding.DUPLICATE)
        .forEach(
            it -> Arrays.stream(it.records()).forEach(record -> byPairVerdict.put(record, it)));
    BitSet whole = segment.live().toBitSet();
    ClusterFilters.standing(Selection.Standing.DUPLICATE, review.verdicts())
        .narrow(result, segment, whole);
    return whole;
  }
}
