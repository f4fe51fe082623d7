package nearjoin.server.review;

import nearjoin.cluster.verdicts.model.Standing;
import nearjoin.cluster.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * How a pair or cluster stands.
 *
 * @param verdict null until there is a finding
 * @param pending whether an earlier verdict may hold, which is not known yet
 * @param revision what a conditional write must name
 */
public record VerdictState(
    @Nullable Verdict verdict, boolean pending, long revision, @Nullable String assignee) {
  static final VerdictState NONE = new VerdictState(null, false, 0, null);

  static VerdictState of(Review review, int[] subject) {
    Standing standing = review.verdicts().standing(subject);
    Verdict stored = standing.verdict();
    return new VerdictState(
        standing.finding() == null ? null : stored,
        standing.pending(),
        new Renumbering(review).masked(subject, review.verdicts().revision(subject)),
        stored == null ? null : stored.assignee());
  }

  /** For a pair in a larger cluster: whether this counts in place of the cluster's. */
  boolean decides() {
    return verdict != null || pending;
  }

  /** As exports spell it. */
  String label() {
    return pending ? Export.PENDING : Export.label(verdict == null ? null : verdict.finding());
  }

  boolean is(Verdict.Finding finding) {
    return verdict != null && verdict.finding() == finding;
  }
}
