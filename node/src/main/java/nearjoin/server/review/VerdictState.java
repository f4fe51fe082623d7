package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * How a pair or cluster stands.
 *
 * @param verdict null until there is a finding
 * @param pending whether an earlier verdict may hold, which is not known yet
 * @param conflict the verdicts that disagree, if it is pending for that reason
 * @param revision what a conditional write must name
 * @param assignment until there is a finding, if the assignee was left a note
 */
public record VerdictState(
    @Nullable Verdict verdict,
    boolean pending,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Verdict> conflict,
    long revision,
    @Nullable String assignee,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Note assignment) {
  static final VerdictState NONE = new VerdictState(null, false, List.of(), 0, null, null);

  /** What an auditor wrote with a verdict or an assignment. */
  public record Note(String note, String by, Instant at) {
    /** Null unless there is a finding, or an assignment with some text. */
    static @Nullable Note of(@Nullable Verdict stored) {
      return stored == null || (stored.finding() == null && stored.note().isEmpty())
          ? null
          : new Note(stored.note(), stored.by(), stored.at());
    }
  }

  /** One may be on another rule's cluster, which is out of a limited auditor's reach. */
  static List<Verdict> conflictIn(Standing standing, Review review) {
    return standing.conflict().stream()
        .map(it -> review.isLimited() ? it.withoutNote() : it)
        .toList();
  }

  static VerdictState of(Review review, int[] subject) {
    Standing standing = review.verdicts().standing(subject);
    Verdict stored = standing.verdict();
    return new VerdictState(
        standing.finding() == null ? null : stored,
        standing.pending(),
        conflictIn(standing, review),
        new Renumbering(review).masked(subject, review.verdicts().revision(subject)),
        stored == null ? null : stored.assignee(),
        standing.finding() == null ? Note.of(stored) : null);
  }
}
