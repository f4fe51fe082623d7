package nearjoin.server.review;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import nearjoin.verdicts.store.RecordStates;
import nearjoin.verdicts.store.SegmentVerdicts;

/** How far the review has come, in records of each office. */
public record ReviewProgress(long run, SortedMap<String, Counts> offices) {
  /**
   * One office's records.
   *
   * @param open those that are neither confirmed nor cleared, and so wait for an auditor
   * @param pending those whose verdict is not known yet, or what has ended their confirmed pair
   * @param reopened those of the open ones that had been confirmed
   */
  public record Counts(
      long open, long pending, long confirmed, long reopened, long fixed, long unpaired) {}

  public static ReviewProgress of(Review review) throws InterruptedException {
    LapsedFindings fixed = LapsedFindings.of(review, Findings.State.FIXED);
    LapsedFindings reopened = LapsedFindings.of(review, Findings.State.REOPENED);
    LapsedFindings unpaired = LapsedFindings.of(review, Findings.State.UNPAIRED);
    LapsedFindings pending = LapsedFindings.of(review, Findings.State.PENDING);
    RecordStates states = review.verdicts().states();
    SortedMap<String, Counts> counts = new TreeMap<>();
    for (String office : review.visibleOffices()) {
      ToIntFunction<SegmentVerdicts.State> count = state -> states.count(office, state);
      counts.put(
          office,
          new Counts(
              count.applyAsInt(SegmentVerdicts.State.OPEN),
              (long) count.applyAsInt(SegmentVerdicts.State.PENDING) + pending.count(office),
              count.applyAsInt(SegmentVerdicts.State.CONFIRMED),
              reopened.count(office),
              fixed.count(office),
              unpaired.count(office)));
    }
    return new ReviewProgress(review.run(), counts);
  }
}
