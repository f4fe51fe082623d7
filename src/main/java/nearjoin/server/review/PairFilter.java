package nearjoin.server.review;

import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Kinds;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;

/** The filters of single pairs and the user's limits, for the pairs of one result. */
final class PairFilter {
  /** Bounds the search for a fitting pair in a cluster with a billion. */
  private static final long MOST_PAIRS_TRIED = 500_000;

  private final Review review;
  private final Selection selection;
  private final ResultRecords records;
  private final Optional<Set<String>> spellingsOfKind;

  /**
   * The end of a search in one cluster.
   *
   * @param exhaustive false if it gave up
   */
  record Search(Optional<PairName> found, boolean exhaustive) {}

  PairFilter(Review review, Selection selection) {
    this.review = review;
    this.selection = selection;
    records = review.records();
    spellingsOfKind =
        selection
            .kind()
            .map(Kinds::spellingsOf)
            .map(wanted -> records.kinds().stream().filter(wanted).collect(Collectors.toSet()));
  }

  boolean passesAll() {
    return !selection.concernsPairs() && !review.isLimited();
  }

  boolean passes(int a, int b, int overlap, int union) {
    return selection.wantsPercent(Score.percent(overlap, union))
        && (wants(a) || wants(b))
        && (review.sees(a) || review.sees(b));
  }

  boolean passes(int a, int b, Score score) {
    return passes(a, b, score.overlap(), score.union());
  }

  /** A pair that passes, which starts with the first of these visible members that has one. */
  Search firstAmong(int[] members) {
    int[] wantedFirst =
        IntStream.concat(
                Arrays.stream(members).filter(this::wants),
                // A limited auditor may ask for the partners that another office has.
                Arrays.stream(members).filter(it -> review.isLimited() && !wants(it)))
            .toArray();
    long tried = 0;
    for (int record : wantedFirst) {
      if (tried >= MOST_PAIRS_TRIED) {
        return new Search(Optional.empty(), false);
      }
      for (Result.Partner partner : review.result().partners(record)) {
        if (passes(record, partner.record(), partner.score())) {
          return new Search(Optional.of(PairName.of(records, record, partner.record())), true);
        }
      }
      tried += members.length;
    }
    return new Search(Optional.empty(), true);
  }

  private boolean wants(int record) {
    Optional<String> rule = selection.rule();
    Optional<String> office = selection.office();
    return (rule.isEmpty() || rule.get().equals(records.rule(record)))
        && (office.isEmpty() || office.get().equals(records.office(record)))
        && (spellingsOfKind.isEmpty() || spellingsOfKind.get().contains(records.kind(record)));
  }
}
