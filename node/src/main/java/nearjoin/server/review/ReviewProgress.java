package nearjoin.server.review;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import nearjoin.cluster.verdicts.store.RunVerdicts;
import nearjoin.cluster.verdicts.store.SegmentVerdicts;

/** How far the review has come, in records of each office. */
public record ReviewProgress(long run, SortedMap<String, Counts> offices) {
  /**
   * One office's records.
   *
   * @param open those that are neither confirmed nor cleared, and so wait for an auditor
   * @param pending those in clusters whose verdict is not known yet
   * @param reopened those of the open ones that had been confirmed
   */
  public record Counts(long open, long pending, long confirmed, long reopened, long fixed) {}

  public static ReviewProgress of(Review review) throws InterruptedException {
    LapsedFindings fixed = LapsedFindings.of(review, Findings.State.FIXED);
    LapsedFindings reopened = LapsedFindings.of(review, Findings.State.REOPENED);
    RunVerdicts verdicts = review.verdicts().index();
    SortedMap<String, Counts> counts = new TreeMap<>();
    for (String office : review.visibleOffices()) {
      ToIntFunction<SegmentVerdicts.State> count =
          state -> verdicts.count(review.result(), office, state);
      counts.put(
          office,
          new Counts(
              count.applyAsInt(SegmentVerdicts.State.OPEN),
              count.applyAsInt(SegmentVerdicts.State.PENDING),
              count.applyAsInt(SegmentVerdicts.State.CONFIRMED),
              reopened.count(office),
              fixed.count(office)));
    }
    return new ReviewProgress(review.run(), counts);
  }
}
