package nearjoin.server.review;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import nearjoin.cluster.verdicts.model.Partners;
import nearjoin.cluster.verdicts.model.Ruling;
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
  private final Map<Integer, Partners> byCluster = new HashMap<>();

  private record Stretch(String office, int firstIndex, int[] records) {
    boolean has(String wanted, int index) {
      return office.equals(wanted) && index >= firstIndex && index - firstIndex < records.length;
    }
  }

  ConfirmedFindings(Review review) {
    this.review = review;
    verdicts = review.verdicts().index();
  }

  static boolean isConfirmed(Review review, int[] pair) {
    return review.verdicts().effective(pair[0], pair[1]).standing().ruling() == Ruling.DUPLICATE;
  }

  @Override
  public int count(String office) {
    return verdicts.count(review.result(), office, SegmentVerdicts.State.CONFIRMED);
  }

  @Override
  public Finding get(String office, int index) {
    open = open.has(office, index) ? open : stretchWith(office, index);
    int record = open.records()[index - open.firstIndex()];
    int partner = partnerOf(record);
    EffectiveVerdicts.Found confirmed = review.verdicts().effective(record, partner);
    if (confirmed.standing().ruling() != Ruling.DUPLICATE) {
      throw new IllegalStateException("A finding rests on a pair that is not confirmed.");
    }
    PairName name = PairName.of(review.records(), record, partner);
    return new Finding(
        Findings.State.CONFIRMED,
        name.officeA(),
        name.idA(),
        name.officeB(),
        name.idB(),
        confirmed.records(),
        Objects.requireNonNull(confirmed.standing().verdict()),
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

  /** One with which the index has a record confirmed. */
  private int partnerOf(int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    SegmentVerdicts own = verdicts.of(home);
    OptionalInt byPair = own.confirmedPartner(home, record);
    if (byPair.isPresent()) {
      return byPair.getAsInt();
    } else if (own.stateByParts(home, record) == SegmentVerdicts.State.CONFIRMED) {
      return own.partnerByParts(home, record);
    }
    int number = review.clusters().numberOf(record).orElseThrow();
    if (review.clusters().size(number) == 2) {
      int[] pair = review.clusters().get(number).records();
      return record == pair[0] ? pair[1] : pair[0];
    }
    return byCluster
        .computeIfAbsent(
            number,
            _ ->
                new Partners(
                    review.result(),
                    review.clusters().get(number).records(),
                    (a, b) -> !own.isExcepted(home, a, b)))
        .of(record);
  }
}
