package nearjoin.results.segment;

import java.util.List;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.DisjointSets;
import nearjoin.results.PairTable;
import nearjoin.results.RecordTable;
import nearjoin.results.blocks.Block;
import nearjoin.results.blocks.CountedBlock;

/**
 * Whole clusters and blocks on the heap, on their way into or out of a {@link Segment}.
 *
 * @param births for each record, the {@link Manifest#generation} that first named it
 * @param clusterBirths for each record, the generation since which its cluster has kept all its
 *     records, or 0
 */
public record Graph(
    Threshold threshold,
    RecordTable records,
    int[] births,
    int[] clusterBirths,
    PairTable listed,
    List<CountedBlock> blocks) {

  public Block block(int number) {
    return blocks.get(number).block();
  }

  /** For each record, the first record of its cluster. */
  public int[] roots() {
    DisjointSets sets = new DisjointSets(records.size());
    listed.forEach(sets::parent, (a, b, _, _) -> sets.join(a, b));
    for (CountedBlock counted : blocks) {
      int[] members = counted.block().records();
      for (int member = 0; member < members.length; member++) {
        sets.join(members[member], members[counted.counts().groups()[member]]);
      }
    }
    return sets.roots();
  }

  int[] partnerCounts() {
    int[] partners = new int[records.size()];
    listed.forEach(
        (a, b, _, _) -> {
          partners[a]++;
          partners[b]++;
        });
    for (CountedBlock counted : blocks) {
      int[] members = counted.block().records();
      for (int member = 0; member < members.length; member++) {
        partners[members[member]] += counted.counts().partners()[member];
      }
    }
    return partners;
  }
}
