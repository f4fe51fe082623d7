package nearjoin.server.review;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.records.tokens.Agreement;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;

/**
 * Two records under one rule. The score is null if one could not be fetched and they are no pair,
 * if the rule does not compare them, or if neither has a token.
 *
 * @param rule empty in a run without rules
 * @param whyNot why they are no pair; null if they are one
 * @param onlyA the tokens that the second lacks. Empty unless both texts are shown
 */
public record RuleScore(
    String rule,
    String threshold,
    @Nullable Integer overlap,
    @Nullable Integer union,
    @Nullable BigDecimal jaccard,
    @Nullable String whyNot,
    List<String> onlyA,
    List<String> onlyB) {

  /**
   * @param published their score in the result, if they are a pair
   */
  static RuleScore of(
      Review review,
      MatchSettings rule,
      Optional<Score> published,
      ComparedRecord a,
      ComparedRecord b) {
    MatchSettings untagged = rule.withSame(null);
    Optional<Score> score =
        published.or(
            () ->
                a.scoreAgainst(b, untagged)
                    .filter(_ -> a.isCoveredBy(rule) && b.isCoveredBy(rule))
                    .filter(_ -> a.differingFrom(b, rule).isEmpty()));
    return new RuleScore(
        rule.rule(),
        rule.threshold().toString(),
        score.map(Score::overlap).orElse(null),
        score.map(Score::union).orElse(null),
        score.map(Score::jaccard).orElse(null),
        published.isPresent() ? null : whyNot(review, rule, a, b, score),
        score.isEmpty() ? List.of() : a.tokensLackedBy(b, untagged),
        score.isEmpty() ? List.of() : b.tokensLackedBy(a, untagged));
  }

  private static String whyNot(
      Review review,
      MatchSettings rule,
      ComparedRecord a,
      ComparedRecord b,
      Optional<Score> score) {
    String unheld = names(a, b, it -> Boolean.FALSE.equals(it.held()));
    String uncovered = names(a, b, it -> !it.isCoveredBy(rule));
    List<List<String>> differing = a.differingFrom(b, rule);
    if (a.office().equals(b.office())) {
      return "Both are in " + a.office() + ", and only records of different offices are compared.";
    } else if (!unheld.isEmpty()) {
      return "The run did not hold " + unheld + ".";
    } else if (!uncovered.isEmpty()) {
      List<List<String>> lacked =
          Stream.of(a, b).flatMap(it -> it.lacked(rule).stream()).distinct().toList();
      return "The rule does not cover "
          + uncovered
          + "."
          + (lacked.isEmpty()
              ? ""
              : " It needs a real value in " + Agreement.inWords(lacked) + ".");
    } else if (!differing.isEmpty()) {
      return "They differ in " + Agreement.inWords(differing) + ", which must agree.";
    } else if (a.version() == null || b.version() == null) {
      return "Both records are needed to say why.";
    } else if (score.isEmpty()) {
      return "Neither has a token in the fields that count.";
    } else if (!rule.threshold().isMetBy(score.get().overlap(), score.get().union())) {
      return "They score %s, and the threshold is %s."
          .formatted(score.get().jaccard(), rule.threshold());
    } else if (review.interim() != null) {
      return "They reach the threshold, but the interim result has not verified them yet.";
    }
    return "They reach the threshold as this release reads them. Unless an earlier release made this run, it has missed a pair: report that.";
  }

  private static String names(
      ComparedRecord a, ComparedRecord b, Predicate<ComparedRecord> wanted) {
    return Stream.of(a, b)
        .filter(wanted)
        .map(it -> it.office() + " " + it.id())
        .collect(Collectors.joining(" or "));
  }
}
