package nearjoin.server.review;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import nearjoin.results.segment.LiveSegment;
import nearjoin.server.review.Findings.Finding;
import nearjoin.verdicts.model.Occurrence;
import nearjoin.verdicts.model.Partners;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.store.RecordStates;
import nearjoin.verdicts.store.SegmentVerdicts;
import nearjoin.verdicts.store.VerdictReader;

/** The records that a verdict calls duplicates. */
final class ConfirmedFindings implements FindingsByOffice.Source {
  private final Review review;
  private final RecordStates states;

  /** Going through a large cluster is not worth doing for each of its records. */
  private final Map<Integer, Partners> byCluster = new HashMap<>();

  ConfirmedFindings(Review review) {
    this.review = review;
    states = review.verdicts().states();
  }

  static boolean isConfirmed(Review review, int[] pair) {
    return review.verdicts().effective(pair[0], pair[1]).standing().ruling() == Ruling.DUPLICATE;
  }

  @Override
  public int count(String office) {
    return states.count(office, SegmentVerdicts.State.CONFIRMED);
  }

  @Override
  public Finding get(String office, int index) {
    int record = states.confirmed(office, index);
    int partner = partnerOf(record);
    EffectiveVerdicts.Found confirmed = review.verdicts().effective(record, partner);
    if (confirmed.standing().ruling() != Ruling.DUPLICATE) {
      throw new IllegalStateException("A finding rests on a pair that is not confirmed.");
    }
    PairName name = PairName.of(review.records(), record, partner);
    VerdictReader reader = review.verdicts().reader();
    List<String> rules =
        reader.run().hasSeveralRules()
            ? reader
                .underAllRules(
                    reader.run().occurrence(Math.min(record, partner), Math.max(record, partner)))
                .stream()
                .map(Occurrence::rule)
                .toList()
            : List.of(name.rule());
    return new Finding(
        Findings.State.CONFIRMED,
        name.officeA(),
        name.idA(),
        name.officeB(),
        name.idB(),
        confirmed.records(),
        Objects.requireNonNull(confirmed.standing().verdict()),
        rules.getFirst(),
        rules,
        null);
  }

  /** One with which the index has a record confirmed. */
  private int partnerOf(int record) {
    LiveSegment home = review.result().segments().ofRecord(record);
    SegmentVerdicts own = states.verdicts().of(home);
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
