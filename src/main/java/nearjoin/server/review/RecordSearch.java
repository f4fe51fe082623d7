package nearjoin.server.review;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.cluster.verdicts.model.Verdict;
import nearjoin.results.Score;
import nearjoin.results.query.Result;
import nearjoin.server.review.Window.Page;
import org.jspecify.annotations.Nullable;

/** Finds records and their partners by id. */
public record RecordSearch(Review review) {
  /** Spaces and invisible characters, which come along when an id is copied from a document. */
  private static final Pattern PADDING =
      Pattern.compile("^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]+$");

  public record PartnerRow(
      RecordRow record,
      int overlap,
      int union,
      BigDecimal jaccard,
      @Nullable Verdict verdict,
      boolean pending) {}

  private record Link(int record, Result.Partner partner) {}

  /** The most similar first. Throws {@code NOT_FOUND} if the run did not hold the record. */
  public Page<PartnerRow> partners(String office, String id, Optional<String> rule, Window window)
      throws InterruptedException {
    review.requireAnyOf(office);
    rule.ifPresent(review::requireRule);
    int[] versions =
        review
            .versions(office, id)
            .filter(it -> rule.isEmpty() || rule.get().equals(review.records().rule(it)))
            .toArray();
    List<List<Result.Partner>> ofEach =
        Arrays.stream(versions).mapToObj(review.result()::partners).toList();
    List<Link> links =
        IntStream.range(0, versions.length)
            .boxed()
            .flatMap(at -> ofEach.get(at).stream().map(partner -> new Link(versions[at], partner)))
            .sorted(Comparator.comparing((Link it) -> it.partner.score()).reversed())
            .toList();
    Page<PartnerRow> page =
        window.of(review, links.size(), at -> row(links.get(at).record, links.get(at).partner));
    if (versions.length > 0) {
      return page;
    }
    // A result names only records that matched, so only the home can tell a mistyped id.
    HeldRecords held = HeldRecords.fetch(review, office, List.of(id), List.of());
    if (held.failure() != null) {
      return page.withNotice("Whether the record exists is not known: " + held.failure());
    } else if (held.versions().isEmpty()) {
      throw Review.notFound("%s had no record '%s' in %s.".formatted(office, id, review.title()));
    }
    return page;
  }

  /** The records with this id, in any office, that are in a pair. Failing that, without padding. */
  public Page<RecordRow> lookUp(String id, Window window) {
    int[] exact = inPairs(id);
    int[] found = exact.length > 0 ? exact : inPairs(PADDING.matcher(id).replaceAll(""));
    return window.of(review, found.length, at -> RecordRow.of(review, found[at]));
  }

  private int[] inPairs(String id) {
    return review
        .records()
        .withId(id)
        .filter(it -> review.sees(it) && review.clusters().partnerCount(it) > 0)
        .toArray();
  }

  private PartnerRow row(int record, Result.Partner partner) {
    Score score = partner.score();
    int[] pair = {Math.min(record, partner.record()), Math.max(record, partner.record())};
    VerdictState state = VerdictState.of(review, pair);
    return new PartnerRow(
        RecordRow.of(review, partner.record()),
        score.overlap(),
        score.union(),
        score.jaccard(),
        state.verdict(),
        state.pending());
  }
}
