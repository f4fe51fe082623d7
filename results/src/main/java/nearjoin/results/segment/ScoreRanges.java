package nearjoin.results.segment;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.results.Score;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.BlockCounter;
import nearjoin.results.blocks.CountedBlock;
import nearjoin.results.blocks.PairTotals;

/** The weakest and the strongest pair of each cluster, in whole percent. */
final class ScoreRanges {
  private final int[] lowest;
  private final int[] highest;

  ScoreRanges(Graph graph, int[] clusterOfRecord, int numbers) {
    lowest = new int[numbers];
    highest = new int[numbers];
    Arrays.fill(lowest, 100);
    graph
        .listed()
        .forEach(
            (a, _, overlap, union) -> widen(clusterOfRecord[a], Score.percent(overlap, union)));
    graph.blocks().forEach(counted -> addBlock(graph, counted, clusterOfRecord));
  }

  int lowestPercent(int cluster) {
    return lowest[cluster];
  }

  int highestPercent(int cluster) {
    return highest[cluster];
  }

  /**
   * A block may span several clusters. All but its largest part are counted again, and the largest
   * has what is left of the stored totals.
   */
  private void addBlock(Graph graph, CountedBlock counted, int[] clusterOfRecord) {
    Block block = counted.block();
    Map<Integer, IntArrayList> parts = new HashMap<>();
    for (int member = 0; member < block.size(); member++) {
      int cluster = clusterOfRecord[block.records()[member]];
      if (counted.counts().partners()[member] > 0) {
        parts.computeIfAbsent(cluster, _ -> new IntArrayList()).add(member);
      }
    }
    List<Map.Entry<Integer, IntArrayList>> bySize = new ArrayList<>(parts.entrySet());
    bySize.sort(Comparator.comparingInt(part -> part.getValue().size()));
    PairTotals rest = new PairTotals();
    rest.add(counted.counts().total(), 1);
    for (Map.Entry<Integer, IntArrayList> part : bySize) {
      PairTotals own = rest;
      if (!part.equals(bySize.getLast())) {
        BlockCounter counter = new BlockCounter(block, graph.records(), graph.threshold());
        own = counter.count(part.getValue().toArray(), _ -> true).total();
        rest.add(own, -1);
      }
      own.pairsByPercent().keySet().forEach(percent -> widen(part.getKey(), percent));
    }
  }

  private void widen(int cluster, int percent) {
    lowest[cluster] = Math.min(lowest[cluster], percent);
    highest[cluster] = Math.max(highest[cluster], percent);
  }
}
