package nearjoin.server.review;

import com.carrotsearch.hppc.IntHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Kinds;
import nearjoin.results.Blocks;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import nearjoin.results.query.ResultRecords;
import nearjoin.results.segment.LiveSegment;

/** The filters of single pairs and the user's limits, for the pairs of one result. */
final class PairFilter {
  /** A search stops at the first pair that passes, so it begins with one record and doubles. */
  private static final int MOST_RECORDS_AT_ONCE = 1024;

  private final Review review;
  private final Selection selection;
  private final ResultRecords records;
  private final Optional<Set<String>> spellingsOfKind;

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
  Optional<PairName> firstAmong(int[] members) {
    if (members.length == 0) {
      return Optional.empty();
    }
    int[] wantedFirst =
        IntStream.concat(
                Arrays.stream(members).filter(this::wants),
                // A limited auditor may ask for the partners that another office has.
                Arrays.stream(members).filter(it -> review.isLimited() && !wants(it)))
            .filter(mayHaveAPassingPair(members[0]))
            .toArray();
    for (int from = 0, to; from < wantedFirst.length; from = to) {
      to = Math.min(wantedFirst.length, from + Math.clamp(from, 1, MOST_RECORDS_AT_ONCE));
      int[] some = Arrays.copyOfRange(wantedFirst, from, to);
      IntHashSet passing = new IntHashSet();
      review
          .result()
          .forEachPartner(
              IntHashSet.from(some),
              (a, b, overlap, union) -> {
                if (passes(a, b, overlap, union)) {
                  passing.add(a);
                }
              });
      if (!passing.isEmpty()) {
        return bestPairOf(Arrays.stream(some).filter(passing::contains).findFirst().orElseThrow());
      }
    }
    return Optional.empty();
  }

  private Optional<PairName> bestPairOf(int record) {
    return review.result().partners(record).stream()
        .filter(it -> passes(record, it.record(), it.score()))
        .findFirst()
        .map(it -> PairName.of(records, record, it.record()));
  }

  /**
   * Within a record's cluster. A block's histogram spares a search of its pairs for an absent
   * score.
   */
  private IntPredicate mayHaveAPassingPair(int member) {
    Result result = review.result();
    IntHashSet listed = new IntHashSet();
    result.forEachListedAround(
        member,
        (a, b, overlap, union) -> {
          if (passes(a, b, overlap, union)) {
            listed.addAll(a, b);
          }
        });
    LiveSegment home = result.segments().ofRecord(member);
    Map<Integer, Boolean> hasAWantedScore = new HashMap<>(Map.of(Blocks.NONE, false));
    return record ->
        listed.contains(record)
            || hasAWantedScore.computeIfAbsent(
                result.blockOf(record),
                it ->
                    home
                        .block(it - home.firstBlock())
                        .counts()
                        .total()
                        .pairsByPercent()
                        .keySet()
                        .stream()
                        .anyMatch(selection::wantsPercent));
  }

  private boolean wants(int record) {
    Optional<String> rule = selection.rule();
    Optional<String> office = selection.office();
    return (rule.isEmpty() || rule.get().equals(records.rule(record)))
        && (office.isEmpty() || office.get().equals(records.office(record)))
        && (spellingsOfKind.isEmpty() || spellingsOfKind.get().contains(records.kind(record)));
  }
}
