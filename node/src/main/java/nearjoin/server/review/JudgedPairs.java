package nearjoin.server.review;

import java.util.Arrays;
import java.util.List;
import nearjoin.results.segment.LiveSegment;
import nearjoin.verdicts.model.Standing;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.SegmentVerdicts;
import org.jspecify.annotations.Nullable;

/**
 * How many of a cluster's pairs have each verdict of their own, among those that the user may see.
 * These come before the cluster's verdict, so it must never be shown or given without them.
 */
public record JudgedPairs(long duplicate, long distinct, long unsure, long pending) {
  private static final JudgedPairs NONE = new JudgedPairs(0, 0, 0, 0);

  /** Null for two records, which are a pair with only one verdict. */
  static @Nullable JudgedPairs of(Review review, int[] cluster) {
    Verdicts verdicts = review.verdicts();
    if (cluster.length == 2) {
      return null;
    } else if (verdicts.serial() == 0) {
      return NONE;
    }
    LiveSegment home = review.result().segments().ofRecord(cluster[0]);
    SegmentVerdicts index = verdicts.index().of(home);
    List<Standing> pairs =
        Arrays.stream(cluster)
            .boxed()
            .flatMap(
                a ->
                    index
                        .judgedPartners(home, a)
                        .filter(b -> a < b && (review.sees(a) || review.sees(b)))
                        .mapToObj(b -> verdicts.standing(a, b)))
            .toList();
    return new JudgedPairs(
        count(pairs, Verdict.Finding.DUPLICATE),
        count(pairs, Verdict.Finding.DISTINCT),
        count(pairs, Verdict.Finding.UNSURE),
        pairs.stream().filter(Standing::pending).count());
  }

  /** Whether a pair has another verdict than this, or may have. */
  boolean differFrom(Verdict.Finding finding) {
    long agreeing =
        switch (finding) {
          case DUPLICATE -> duplicate;
          case DISTINCT -> distinct;
          case UNSURE -> unsure;
        };
    return agreeing < duplicate + distinct + unsure + pending;
  }

  private static long count(List<Standing> pairs, Verdict.Finding finding) {
    return pairs.stream().filter(it -> it.finding() == finding).count();
  }
}
