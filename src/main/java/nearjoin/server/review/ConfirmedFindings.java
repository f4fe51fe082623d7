package nearjoin.server.review;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.cluster.verdicts.VerdictReader;
import nearjoin.results.query.OfficeCounts;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;
import nearjoin.server.review.Findings.Finding;

/**
 * The records of some offices that a verdict calls duplicates, by office. It counts them, and makes
 * a finding only when one is read: a page needs twelve of perhaps millions.
 */
final class ConfirmedFindings extends AbstractList<Finding> {
  private final Review review;
  private final List<BitSet> clustersBySegment;
  private final BitSet inConfirmedPairs = new BitSet();
  private final Map<String, Long> countByOffice = new HashMap<>();
  private final NavigableMap<Integer, String> officeByFirstIndex = new TreeMap<>();
  private int size;

  /** The office that was last read, and its records. */
  private String openOffice = "";

  private int[] openRecords = {};

  /** For records of large clusters, a verdict on one of their pairs. */
  private final Map<Integer, VerdictReader.Applied> byPairVerdict = new HashMap<>();

  /** Hashing a large cluster to find its verdict is not worth doing for each of its records. */
  private final Map<Integer, VerdictReader.Applied> byCluster = new HashMap<>();

  ConfirmedFindings(Review review, List<String> offices) {
    this.review = review;
    clustersBySegment =
        review.result().segments().all().stream()
            .map(it -> confirmedClusters(it, offices))
            .toList();
    byPairVerdict.keySet().forEach(inConfirmedPairs::set);
    Segments segments = review.result().segments();
    for (LiveSegment segment : segments.all()) {
      OfficeCounts.add("confirmed", segment, clustersBySegment.get(segment.place()), countByOffice);
    }
    for (int record : byPairVerdict.keySet()) {
      LiveSegment home = segments.ofRecord(record);
      if (!clustersBySegment
          .get(home.place())
          .get(home.clusters().of(record - home.firstRecord()))) {
        countByOffice.merge(review.records().office(record), 1L, Long::sum);
      }
    }
    countByOffice.keySet().retainAll(Set.copyOf(offices));
    for (String office : offices) {
      long count = countByOffice.getOrDefault(office, 0L);
      // An office with none gives way to the next.
      officeByFirstIndex.put(size, office);
      size += (int) count;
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
    return size;
  }

  @Override
  public Finding get(int index) {
    Map.Entry<Integer, String> office =
        Objects.requireNonNull(officeByFirstIndex.floorEntry(index));
    if (!office.getValue().equals(openOffice)) {
      openOffice = office.getValue();
      openRecords = recordsOf(openOffice).toArray();
    }
    int record = openRecords[index - office.getKey()];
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

  private IntStream recordsOf(String office) {
    return review.result().segments().all().stream()
        .flatMapToInt(
            segment -> {
              BitSet clusters = clustersBySegment.get(segment.place());
              return IntStream.range(segment.records().start(office), segment.records().end(office))
                  .filter(
                      it ->
                          clusters.get(segment.clusters().of(it))
                              || inConfirmedPairs.get(segment.firstRecord() + it))
                  .map(it -> segment.firstRecord() + it);
            });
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
        .within(segment, large)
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
