package nearjoin.server.review;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.access.Role;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;
import nearjoin.results.Score;
import org.jspecify.annotations.Nullable;

/**
 * Two records as they were in a run, fetched from their homes, with what differs marked. The score
 * is null if they are no pair and one could not be fetched.
 *
 * @param whyNot why they are no pair; null if they are one
 * @param notice set if the score is not that of the texts shown
 */
public record Comparison(
    long run,
    @Nullable Integer overlap,
    @Nullable Integer union,
    @Nullable BigDecimal jaccard,
    @Nullable String whyNot,
    @Nullable String notice,
    List<Side> sides,
    @Nullable Verdict verdict,
    long revision) {

  /**
   * One of the two records. Nothing is marked unless both are shown.
   *
   * @param sequence 0 if the record could not be fetched
   * @param notice why there are no fields
   */
  public record Side(
      String office, String id, long sequence, List<MarkedField> fields, @Nullable String notice) {}

  public static Comparison of(Review review, PairName name, ReadListener trail)
      throws InterruptedException {
    Optional<int[]> pair = review.pair(name);
    if (review.user().role() == Role.CLERK
        && pair.filter(it -> ConfirmedFindings.isConfirmed(review, it)).isEmpty()) {
      throw new NearjoinException(ErrorCode.NOT_ALLOWED, "A clerk sees only confirmed duplicates.");
    }
    Parallel.Both<ComparedRecord, ComparedRecord> both =
        Parallel.both(
            () -> ComparedRecord.fetch(review, name.officeA(), name.idA(), pair.isPresent()),
            () -> ComparedRecord.fetch(review, name.officeB(), name.idB(), pair.isPresent()));
    ComparedRecord a = both.first();
    ComparedRecord b = both.second();
    Map<String, List<String>> shown =
        Stream.of(a, b)
            .filter(it -> it.notice() == null)
            .collect(
                Collectors.groupingBy(
                    ComparedRecord::office,
                    Collectors.mapping(ComparedRecord::id, Collectors.toList())));
    if (!shown.isEmpty()) {
      trail.reading(shown);
    }
    Tokeniser tokeniser = new Tokeniser(review.pinned().report().settings());
    Optional<Score> score =
        pair.flatMap(it -> review.result().score(it[0], it[1]))
            .or(() -> a.scoreAgainst(b, tokeniser));
    boolean outdated =
        review.interim() != null
            && a.scoreAgainst(b, tokeniser)
                .filter(it -> !score.equals(Optional.of(it)))
                .isPresent();
    VerdictState state =
        pair.map(it -> VerdictState.of(review, it)).orElse(VerdictState.of(null, 0));
    return new Comparison(
        review.run(),
        score.map(Score::overlap).orElse(null),
        score.map(Score::union).orElse(null),
        score.map(Score::jaccard).orElse(null),
        pair.isPresent() ? null : whyNot(review, a, b, score),
        outdated
            ? "One record has changed since this pair was verified, and the other's office has not caught up. The score is that of the earlier text."
            : null,
        List.of(a.beside(b, tokeniser), b.beside(a, tokeniser)),
        state.verdict(),
        state.revision());
  }

  private static String whyNot(
      Review review, ComparedRecord a, ComparedRecord b, Optional<Score> score) {
    Threshold threshold = review.pinned().report().settings().threshold();
    if (a.office().equals(b.office())) {
      return "Both are in " + a.office() + ", and only records of different offices are compared.";
    } else if (a.version() == null || b.version() == null) {
      return "Both records are needed to say why.";
    } else if (score.isEmpty()) {
      return "Neither has a token in the fields that count.";
    } else if (!threshold.isMetBy(score.get().overlap(), score.get().union())) {
      return "They score %s, and the threshold is %s.".formatted(score.get().jaccard(), threshold);
    } else if (review.interim() != null) {
      return "They reach the threshold, but the interim result has not verified them yet.";
    }
    return "They reach the threshold as this release reads them. Unless an earlier release made this run, it has missed a pair: report that.";
  }
}
