package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Role;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.Score;
import nearjoin.server.node.voter.PinnedResult;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Two records as they were in a run, fetched from their homes, with what differs marked. The marks,
 * the first score and the verdict are under one rule: the named one, or else one that pairs them,
 * or else, of those that cover most of the two, the one under which they score highest.
 *
 * @param whyNot why they are no pair; null if they are one
 * @param notice set if the texts shown are not those that the run compared
 * @param cluster the number of their cluster; null if they are no pair
 * @param rules their scores under every rule
 * @param gone the rules under which the base run paired them and this one does not
 */
public record Comparison(
    long run,
    String rule,
    @Nullable Integer overlap,
    @Nullable Integer union,
    @Nullable BigDecimal jaccard,
    @Nullable String whyNot,
    @Nullable String notice,
    @Nullable Integer cluster,
    List<Side> sides,
    List<RuleScore> rules,
    List<GonePair> gone,
    @Nullable Verdict verdict,
    boolean pending,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Verdict> conflict,
    long revision,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable InheritedVerdict inherited) {

  /**
   * One of the two records. Nothing is marked unless both are shown.
   *
   * @param held whether the run held it; null if its office cannot say
   * @param sequence 0 if the record could not be fetched
   * @param disagreeing the names of those fields that must agree and do not
   * @param notice why there are no fields
   */
  public record Side(
      String office,
      String id,
      @Nullable Boolean held,
      long sequence,
      List<MarkedField> fields,
      List<String> disagreeing,
      @Nullable String notice) {}

  /** The base run is empty if there is none, or it is no longer kept. */
  public static Comparison of(
      ShownRecords allowed, Optional<PinnedResult> base, PairName typed, ReadListener trail)
      throws InterruptedException {
    Review review = allowed.review();
    review.requireAnyOf(typed.officeA(), typed.officeB());
    RecordSearch search = new RecordSearch(review);
    PairName name =
        new PairName(
            typed.officeA(),
            search.resolve(typed.officeA(), typed.idA(), base, allowed),
            typed.officeB(),
            search.resolve(typed.officeB(), typed.idB(), base, allowed),
            typed.rule());
    if (!name.rule().isEmpty()) {
      review.requireRule(name.rule());
    }
    Map<String, int[]> pairs = new HashMap<>();
    review
        .pairs(name.underAnyRule())
        .forEach(it -> pairs.putIfAbsent(review.records().rule(it[0]), it));
    if (review.user().role() == Role.CLERK
        && pairs.values().stream().noneMatch(it -> ConfirmedFindings.isConfirmed(review, it))) {
      throw new NearjoinException(ErrorCode.NOT_ALLOWED, "A clerk sees only confirmed duplicates.");
    }
    List<GonePair> gone =
        base.isEmpty() ? List.of() : GonePair.allOf(review, base.get(), name.underAnyRule());
    Map<String, Position> cutoffs = new HashMap<>(review.pinned().report().cutoffs());
    Optional.ofNullable(pairs.get(name.rule()))
        .or(() -> pairs.values().stream().findFirst())
        .ifPresent(it -> cutoffs.putAll(review.verdicts().cutoffs(it)));
    Parallel.Both<ComparedRecord, ComparedRecord> both =
        Parallel.both(
            () ->
                ComparedRecord.fetch(
                    review,
                    name.officeA(),
                    name.idA(),
                    cutoffs.get(name.officeA()),
                    !pairs.isEmpty(),
                    !gone.isEmpty()),
            () ->
                ComparedRecord.fetch(
                    review,
                    name.officeB(),
                    name.idB(),
                    cutoffs.get(name.officeB()),
                    !pairs.isEmpty(),
                    !gone.isEmpty()));
    ComparedRecord a = both.first();
    ComparedRecord b = both.second();
    noteRead(Stream.of(a, b), trail);
    MatchSettings settings = review.pinned().report().settings();
    List<RuleScore> rules = new ArrayList<>();
    for (MatchSettings rule : settings.byRule()) {
      Optional<Score> published =
          Optional.ofNullable(pairs.get(rule.rule()))
              .flatMap(it -> review.result().score(it[0], it[1]));
      rules.add(RuleScore.of(review, rule, published, a, b));
    }
    RuleScore shown =
        toShow(
            rules,
            name.rule(),
            it ->
                Stream.of(a, b)
                    .filter(side -> side.isCoveredBy(settings.ofRule(it.rule()).orElseThrow()))
                    .count());
    MatchSettings rule = settings.ofRule(shown.rule()).orElseThrow();
    int[] pair = pairs.get(shown.rule());
    VerdictState state = pair == null ? VerdictState.NONE : VerdictState.of(review, pair);
    return new Comparison(
        review.run(),
        shown.rule(),
        shown.overlap(),
        shown.union(),
        shown.jaccard(),
        shown.whyNot(),
        notice(review, a, b, rule, pair),
        pair == null ? null : review.clusters().numberOf(pair[0]).orElseThrow(),
        List.of(a.beside(b, rule), b.beside(a, rule)),
        rules,
        gone,
        state.verdict(),
        state.pending(),
        state.conflict(),
        state.revision(),
        pair == null ? null : InheritedVerdict.of(review, pair));
  }

  private static RuleScore toShow(
      List<RuleScore> rules, String named, ToLongFunction<RuleScore> covered) {
    return Collections.max(
        rules,
        Comparator.comparing((RuleScore it) -> it.rule().equals(named))
            .thenComparing(it -> it.whyNot() == null)
            .thenComparingLong(covered)
            .thenComparing(RuleScore::jaccard, Comparator.nullsFirst(Comparator.naturalOrder())));
  }

  private static @Nullable String notice(
      Review review,
      ComparedRecord a,
      ComparedRecord b,
      MatchSettings rule,
      int @Nullable [] pair) {
    if (Stream.of(a, b).anyMatch(it -> Boolean.FALSE.equals(it.held()) && it.version() != null)) {
      return "A record that was written after the cutoff is taken as it is now.";
    }
    boolean outdated =
        review.interim() != null
            && pair != null
            && a.scoreAgainst(b, rule)
                .filter(it -> !review.result().score(pair[0], pair[1]).equals(Optional.of(it)))
                .isPresent();
    return outdated
        ? "One record has changed since this pair was verified, and the other's office has not caught up. The score is that of the earlier text."
        : null;
  }

  private static void noteRead(Stream<ComparedRecord> records, ReadListener trail) {
    Map<String, List<String>> shown =
        records
            .filter(it -> it.notice() == null)
            .collect(
                Collectors.groupingBy(
                    ComparedRecord::office,
                    Collectors.mapping(ComparedRecord::id, Collectors.toList())));
    if (!shown.isEmpty()) {
      trail.reading(shown);
    }
  }
}
