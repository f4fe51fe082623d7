package nearjoin.cluster.verdicts.findings;

import nearjoin.cluster.verdicts.model.Subject;
import nearjoin.cluster.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A record whose confirmation as a duplicate has lapsed.
 *
 * @param other one that it was confirmed with and is known to have matched, if it is fixed or
 *     reopened
 * @param records how many the verdict was about
 * @param since for one that is fixed or parted, the first run in which it can have been
 * @param mayChange whether it may yet turn out fixed, or not, until the offices have told of the
 *     run
 */
public record FormerFinding(
    Subject.Name record,
    Subject.@Nullable Name other,
    int records,
    Verdict verdict,
    String rule,
    Outcome outcome,
    long since,
    boolean mayChange) {

  /** What has become of it, as far as this confirmation goes. */
  public enum Outcome {
    /** It was corrected or deleted, or its partners were. */
    FIXED,
    /** It still matches the other. */
    REOPENED,
    /** It still matches, but only where an auditor has since said otherwise. */
    OVERRULED,
    /** It matches none of the others although nobody fixed it. */
    PARTED,
    /** It is parted, unless its offices tell that it was fixed in the same night. */
    UNDECIDED,
    /** All its pairs had other verdicts, so there was nothing to fix. */
    VOID
  }
}
