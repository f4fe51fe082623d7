package nearjoin.results.query;

import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.blocks.PairTotals;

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
    CompletableFuture<PairTotals> totalling = CompletableFuture.supplyAsync(() -> total(result));
    int[] sizes = new int[result.records().size()];
    for (int root : Clusters.rootOfEach(result)) {
      sizes[root]++;
    }
    int[] clusterSizes = Arrays.stream(sizes).filter(size -> size > 1).toArray();
    PairTotals total = totalling.join();
    return new ResultSummary(
        total.pairs(),
        total.checksum(),
        clusterSizes.length,
        Arrays.stream(clusterSizes).max().orElse(0),
        result.countedBlocks().size(),
        total.pairsByPercent(),
        pairsByOffice(result));
  }

  private static PairTotals total(Result result) {
    RecordTable records = result.records();
    long[] checksums = new long[records.size()];
    Arrays.parallelSetAll(checksums, records::checksum);
    PairTotals total = new PairTotals();
    result
        .listed()
        .forEach(
            b -> checksums[b],
            (a, b, overlap, union) -> total.add(overlap, union, 1, checksums[a] * checksums[b]));
    result.countedBlocks().forEach(counted -> total.add(counted.counts().total(), 1));
    return total;
  }

  private static SortedMap<String, Long> pairsByOffice(Result result) {
    RecordTable records = result.records();
    long[] pairs = new long[records.offices().size()];
    result
        .listed()
        .forEach(
            (a, b, _, _) -> {
              pairs[records.officeNumber(a)]++;
              pairs[records.officeNumber(b)]++;
            });
    for (CountedBlock counted : result.countedBlocks()) {
      int[] members = counted.block().records();
      for (int member = 0; member < members.length; member++) {
        pairs[records.officeNumber(members[member])] += counted.counts().partners()[member];
      }
    }
    SortedMap<String, Long> byOffice = new TreeMap<>();
    for (int office = 0; office < pairs.length; office++) {
      if (pairs[office] > 0) {
        byOffice.put(records.offices().get(office), pairs[office]);
      }
    }
    return byOffice;
  }
}
