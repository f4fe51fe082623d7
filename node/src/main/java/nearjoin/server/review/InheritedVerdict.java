package nearjoin.server.review;

import nearjoin.verdicts.model.Precedence;
import nearjoin.verdicts.model.Ruling;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * The verdict that counts for a pair which has none of its own.
 *
 * @param from the pair's cluster, or other records that were judged together
 * @param records how many the verdict is about
 * @param verdict null if it is pending
 */
public record InheritedVerdict(
    Precedence.Source from, int records, @Nullable Verdict verdict, boolean pending) {
  /** Null if there is none. */
  static @Nullable InheritedVerdict of(Review review, int[] pair) {
    EffectiveVerdicts.Found found = review.verdicts().effective(pair[0], pair[1]);
    Standing standing = found.standing();
    return found.source() == Precedence.Source.PAIR || standing.ruling() == Ruling.NONE
        ? null
        : new InheritedVerdict(
            found.source(), found.records(), standing.verdict(), standing.pending());
  }
}
