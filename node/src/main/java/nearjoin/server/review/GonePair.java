package nearjoin.server.review;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import nearjoin.server.node.voter.PinnedResult;

/**
 * Two records that the base run paired under some rule, and this run does not.
 *
 * @param notice the same in a sentence
 */
public record GonePair(String rule, long base, WhyGone why, String notice) {

  static List<GonePair> allOf(Review review, PinnedResult base, PairName name)
      throws InterruptedException {
    Review before = Review.of(base, review.control(), review.user());
    Set<String> still =
        review.pairs(name).map(it -> review.records().rule(it[0])).collect(Collectors.toSet());
    List<int[]> pairs =
        before
            .pairsOfAnyOffices(name)
            .filter(it -> !still.contains(before.records().rule(it[0])))
            .toList();
    GonePairs gone =
        new GonePairs(review, base, sink -> pairs.forEach(it -> sink.accept(it[0], it[1], 0, 0)));
    return pairs.stream()
        .map(it -> of(before.records().rule(it[0]), before.run(), gone.why(it[0], it[1])))
        .toList();
  }

  private static GonePair of(String rule, long base, WhyGone why) {
    String under = rule.isEmpty() ? "" : " under " + rule;
    return new GonePair(
        rule,
        base,
        why,
        "They were a pair%s in run %d. Since then, %s.".formatted(under, base, why.clause()));
  }
}
