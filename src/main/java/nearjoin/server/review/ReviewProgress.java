package nearjoin.server.review;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.cluster.verdicts.Verdict;
import nearjoin.results.query.ClusterFilter;
import nearjoin.results.query.OfficeCounts;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.segment.Segments;

/** How far the review has come, in records of each office. */
public record ReviewProgress(long run, SortedMap<String, Counts> offices) {
  /**
   * One office's records.
   *
   * @param open those in clusters that are neither confirmed nor cleared
   */
  public record Counts(long open, long confirmed, long fixed) {}

  public static ReviewProgress of(Review review) throws InterruptedException {
    List<String> offices = review.visibleOffices();
    Map<String, Long> fixed =
        new FixedFindings(review)
            .of(offices).stream()
                .collect(Collectors.groupingBy(Findings.Finding::office, Collectors.counting()));
    Map<String, Long> open = openRecords(review);
    Map<String, Long> confirmed = new ConfirmedFindings(review, offices).countByOffice();
    SortedMap<String, Counts> counts = new TreeMap<>();
    for (String office : offices) {
      counts.put(
          office,
          new Counts(
              open.getOrDefault(office, 0L),
              confirmed.getOrDefault(office, 0L),
              fixed.getOrDefault(office, 0L)));
    }
    return new ReviewProgress(review.run(), counts);
  }

  private static Map<String, Long> openRecords(Review review) {
    Segments segments = review.result().segments();
    ClusterFilter decided =
        review
            .verdicts()
            .having(
                mark ->
                    mark.finding() == Verdict.Finding.DUPLICATE
                        || mark.finding() == Verdict.Finding.DISTINCT);
    Map<String, Long> counts = new HashMap<>();
    for (LiveSegment segment : segments.all()) {
      BitSet open = segment.live().toBitSet();
      BitSet closed = (BitSet) open.clone();
      decided.narrow(segments, segment, closed);
      open.andNot(closed);
      segment.clusters().ranges().stream()
          .filter(range -> range.size() < 2)
          .forEach(range -> open.clear(range.from(), range.to()));
      OfficeCounts.add("open", segment, open, counts);
    }
    return counts;
  }
}
