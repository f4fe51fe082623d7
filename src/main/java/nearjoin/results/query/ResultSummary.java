package nearjoin.results.query;

import java.util.SortedMap;
import nearjoin.results.segment.Totals;

/**
 * A result in figures. None of them needs a block to be expanded.
 *
 * @param checksum the {@link PairChecksum} of all pairs
 * @param largestCluster its number of records
 * @param pairsByScore by whole percent, rounded down
 * @param pairsByOffice a pair counts for both of its offices
 */
public record ResultSummary(
    long pairs,
    long checksum,
    int clusters,
    int largestCluster,
    int blocks,
    SortedMap<Integer, Long> pairsByScore,
    SortedMap<String, Long> pairsByOffice) {

  static ResultSummary of(Result result) {
    Totals totals = result.segments().manifest().totals();
    return new ResultSummary(
        totals.pairs().pairs(),
        totals.pairs().checksum(),
        result.clusters().count(),
        result.clusters().largestSize(),
        result.segments().all().stream()
            .mapToInt(it -> (int) it.blocksOf(it.live()::contains).count())
            .sum(),
        totals.pairs().pairsByPercent(),
        totals.pairsByOffice());
  }
}
