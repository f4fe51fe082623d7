package nearjoin.join.signatures.plan;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Grows a tree of cuts, deals its leaves to the best owners, and keeps the cheapest way found. */
final class Placement {
  /** One cut may gain nothing until a few more have been made. */
  private static final int CUTS_WITHOUT_GAIN = 8;

  private final SampledTree tree;
  private final List<OwnerCapacity> candidates;
  private final PlacementCost cost;

  Placement(SampledTree tree, List<OwnerCapacity> candidatesBestFirst, PlacementCost cost) {
    this.tree = tree;
    this.candidates = candidatesBestFirst;
    this.cost = cost;
  }

  Cells cheapest() {
    Cells best = Cells.one(candidates.getFirst().office());
    double least = cost.of(List.of(new CellLoad(candidates.getFirst(), 1)));
    for (int idle = 0; idle < CUTS_WITHOUT_GAIN && tree.grow(); idle++) {
      for (int owners = 2; owners <= Math.min(candidates.size(), tree.leaves().size()); owners++) {
        int[] cellByLeaf = new int[tree.leaves().size()];
        List<CellLoad> loads = deal(owners, cellByLeaf);
        if (loads.stream().allMatch(load -> load.share() > 0) && cost.of(loads) < least) {
          least = cost.of(loads);
          idle = -1;
          best =
              new Cells(
                  tree.toCutTree(cellByLeaf),
                  loads.stream().map(load -> load.owner().office()).toList(),
                  loads.stream().map(CellLoad::share).toList());
        }
      }
    }
    return best;
  }

  /** Largest leaf first, each to the owner that would then finish soonest. */
  private List<CellLoad> deal(int owners, int[] cellByLeaf) {
    List<BitSet> cells = Stream.generate(BitSet::new).limit(owners).toList();
    List<BitSet> leaves = tree.leaves();
    for (int leaf = 0; leaf < leaves.size(); leaf++) {
      double soonest = Double.MAX_VALUE;
      for (int cell = 0; cell < owners; cell++) {
        BitSet both = (BitSet) cells.get(cell).clone();
        both.or(leaves.get(leaf));
        CellLoad load = load(cell, both);
        double seconds =
            cost.model().firstRunSeconds(load) * Math.max(1, cost.model().diskUse(load));
        if (seconds < soonest) {
          soonest = seconds;
          cellByLeaf[leaf] = cell;
        }
      }
      cells.get(cellByLeaf[leaf]).or(leaves.get(leaf));
    }
    return IntStream.range(0, owners).mapToObj(cell -> load(cell, cells.get(cell))).toList();
  }

  private CellLoad load(int cell, BitSet members) {
    return new CellLoad(
        candidates.get(cell), (double) members.cardinality() / tree.measuredRecords());
  }
}
