package nearjoin.results.query;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import nearjoin.results.PairChecksum;
import nearjoin.results.segment.Totals;

/**
 * A result in figures. None of them needs a block to be expanded.
 *
 * @param checksum the {@link PairChecksum} of all pairs
 * @param largestCluster its number of records
 * @param pairsByScore by whole percent, rounded down
 * @param pairsByOffice a pair counts for both of its offices
 * @param pairsByRule in the rules' order
 */
public record ResultSummary(
    long pairs,
    long checksum,
    int clusters,
    int largestCluster,
    int blocks,
    SortedMap<Integer, Long> pairsByScore,
    SortedMap<String, Long> pairsByOffice,
    Map<String, Long> pairsByRule) {

  static ResultSummary of(Result result) {
    Totals totals = new Totals();
    Map<String, Long> pairsByRule = new LinkedHashMap<>();
    long checksum = 0;
    for (var rule : result.segments().manifests().byRule().entrySet()) {
      Totals own = rule.getValue().totals();
      totals.add(own);
      pairsByRule.put(rule.getKey(), own.pairs().pairs());
      checksum += own.pairs().checksum() * PairChecksum.ofRule(rule.getKey());
    }
    return new ResultSummary(
        totals.pairs().pairs(),
        checksum,
        result.clusters().count(),
        result.clusters().largestSize(),
        result.segments().all().stream()
            .mapToInt(it -> (int) it.blocksOf(it.live()::contains).count())
            .sum(),
        totals.pairs().pairsByPercent(),
        totals.pairsByOffice(),
        pairsByRule);
  }
}
