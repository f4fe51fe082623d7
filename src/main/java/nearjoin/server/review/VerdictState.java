package nearjoin.server.review;

import nearjoin.cluster.verdicts.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * How a pair or cluster stands.
 *
 * @param verdict null until there is a finding
 * @param revision what a conditional write must name
 */
public record VerdictState(@Nullable Verdict verdict, long revision, @Nullable String assignee) {

  static VerdictState of(Review review, int[] subject) {
    return of(
        review.verdicts().on(subject),
        new Renumbering(review).masked(subject, review.verdicts().revision(subject)));
  }

  static VerdictState of(@Nullable Verdict stored, long revision) {
    return stored == null
        ? new VerdictState(null, revision, null)
        : new VerdictState(stored.finding() == null ? null : stored, revision, stored.assignee());
  }

  boolean is(Verdict.Finding finding) {
    return verdict != null && verdict.finding() == finding;
  }
}
