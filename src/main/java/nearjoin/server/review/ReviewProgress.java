package nearjoin.server.review;

import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.cluster.verdicts.RunVerdicts;

/** How far the review has come, in records of each office. */
public record ReviewProgress(long run, SortedMap<String, Counts> offices) {
  /**
   * One office's records.
   *
   * @param open those in clusters that are neither confirmed nor cleared
   */
  public record Counts(long open, long confirmed, long fixed) {}

  public static ReviewProgress of(Review review) throws InterruptedException {
    FixedFindings fixed = FixedFindings.of(review);
    ConfirmedFindings confirmed = new ConfirmedFindings(review);
    RunVerdicts verdicts = review.verdicts().index();
    SortedMap<String, Counts> counts = new TreeMap<>();
    for (String office : review.visibleOffices()) {
      long open =
          review.result().segments().all().stream()
              .mapToLong(it -> verdicts.of(it).open(it, office))
              .sum();
      counts.put(office, new Counts(open, confirmed.count(office), fixed.count(office)));
    }
    return new ReviewProgress(review.run(), counts);
  }
}
