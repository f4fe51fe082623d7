package nearjoin.server.review;

import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import nearjoin.cluster.verdicts.findings.Partners;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.cluster.verdicts.store.RunVerdicts;
import nearjoin.cluster.verdicts.store.SegmentVerdicts;
import nearjoin.results.segment.LiveSegment;
import nearjoin.server.review.Findings.Finding;

/** The records that a verdict calls duplicates. */
final class ConfirmedFindings implements FindingsByOffice.Source {
  private final Review review;
  private final RunVerdicts verdicts;

  /** The records that were last read: those of one office in one segment, from some index on. */
  private Stretch open = new Stretch("", 0, new int[0]);

  /** Going through a large cluster is not worth doing for each of its records. */
  private final Map<Integer, Confirmed> byCluster = new HashMap<>();

  private final IdentityHashMap<int[], Confirmed> byPart = new IdentityHashMap<>();

  /** A pair or cluster, with a way to find the partner with which each record is confirmed. */
  private record Confirmed(int records, Verdict verdict, IntUnaryOperator partner) {}

  private record Stretch(String office, int firstIndex, int[] records) {
    boolean has(String wanted, int index) {
      return office.equals(wanted) && index >= firstIndex && index - firstIndex < records.length;
    }
  }

  ConfirmedFindings(Review review) {
    this.review = review;
    verdicts = review.verdicts().index();
  }

  /** A verdict on the pair itself comes before one on its cluster, or on a part of that. */
  static boolean isConfirmed(Review review, int[] pair) {
    VerdictState own = VerdictState.of(review, pair);
    int cluster = review.clusters().numberOf(pair[0]).orElseThrow();
    if (own.decides()) {
      return own.is(Verdict.Finding.DUPLICATE);
    }
    LiveSegment home = review.result().segments().ofRecord(pair[0]);
    return VerdictState.of(review, review.clusters().get(cluster).records())
            .is(Verdict.Finding.DUPLICATE)
        || review.verdicts().index().of(home).partConfirming(home, pair[0], pair[1]).isPresent();
  }

  @Override
  public int count(String office) {
    return verdicts.count(review.result(), office, SegmentVerdicts.State.CONFIRMED);
  }

  @Override
  public Finding get(String office, int index) {
    open = open.has(office, index) ? open : stretchWith(office, index);
    int record = open.records()[index - open.firstIndex()];
    Confirmed confirmed =
        onPairOf(record).or(() -> onPartOf(record)).orElseGet(() -> onClusterOf(record));
    PairName name = PairName.of(review.records(), record, confirmed.partner().applyAsInt(record));
    return new Finding(
        Findings.State.CONFIRMED,
        name.officeA(),
        name.idA(),
        name.officeB(),
        name.idB(),
        confirmed.records(),
        confirmed.verdict(),
        name.rule());
  }

  private Stretch stretchWith(String office, int index) {
    int before = 0;
    for (LiveSegment segment : review.result().segments().all()) {
      int count = verdicts.of(segment).count(segment, office, SegmentVerdicts.State.CONFIRMED);
      if (index < before + count) {
        return new Stretch(office, before, verdicts.of(segment).confirmedRecords(segment, office));
      }
      before += count;
    }
    throw new IndexOutOfBoundsException(index);
  }

  private Optional<Confirmed> onPairOf(int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    return verdicts.of(home).confirmedPartner(home, record).stream()
        .mapToObj(partner -> onPair(Math.min(record, partner), Math.max(record, partner)))
        .findFirst();
  }

  private Optional<Confirmed> onPartOf(int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    SegmentVerdicts own = verdicts.of(home);
    if (own.stateByParts(home, record) != SegmentVerdicts.State.CONFIRMED) {
      return Optional.empty();
    }
    IntUnaryOperator partner = it -> own.partnerByParts(home, it);
    int[] part = own.partConfirming(home, record, partner.applyAsInt(record)).orElseThrow();
    return Optional.of(
        byPart.computeIfAbsent(
            part,
            _ -> on(Arrays.stream(part).map(it -> home.firstRecord() + it).toArray(), partner)));
  }

  private Confirmed onClusterOf(int record) {
    int number = review.clusters().numberOf(record).orElseThrow();
    return review.clusters().size(number) == 2
        ? onPair(review.clusters().get(number).records())
        : byCluster.computeIfAbsent(number, this::onCluster);
  }

  private Confirmed onPair(int... pair) {
    return on(pair, record -> record == pair[0] ? pair[1] : pair[0]);
  }

  private Confirmed onCluster(int number) {
    int[] records = review.clusters().get(number).records();
    LiveSegment home = review.result().segments().ofRecord(records[0]);
    SegmentVerdicts own = verdicts.of(home);
    return on(
        records, new Partners(review.result(), records, (a, b) -> !own.isExcepted(home, a, b))::of);
  }

  private Confirmed on(int[] subject, IntUnaryOperator partner) {
    return new Confirmed(
        review.onceEach(subject).length,
        Objects.requireNonNull(review.verdicts().on(subject)),
        partner);
  }
}
