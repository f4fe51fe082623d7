package nearjoin.join.signatures.leader;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.messages.Slicing;
import nearjoin.join.signatures.plan.Sites;
import nearjoin.records.store.Position;

/** The leader's part in slices: it names a head's neighbours, and says how widely to spread. */
record SliceChoice(OpenRuns.Window window) {
  /**
   * The size of a record is that of the offices which have cut so far. A standby at another site
   * could not reach a cell's slices, so a cluster that wants one leaves no bytes for them.
   */
  Sites sites() {
    Map<String, String> fit = new HashMap<>(window.pool().sites());
    fit.keySet().retainAll(window.pool().candidates());
    Collection<Position> cutoffs = window.runs().getFirst().cutoffs().values();
    double bytes =
        window.pool().copiesAtTwoSites()
            ? 0
            : cutoffs.stream().mapToDouble(Position::dataBytes).sum();
    return new Sites(
        fit, bytes / Math.max(1, Planner.records(window)) / window.settings().byRule().size());
  }

  /** A bit for each cell whose head is this hub or a neighbour. */
  long cellsBeside(String hub, Layout layout) {
    return layout.ownerNames().stream()
        .filter(head -> head.equals(hub) || window.pool().areNeighbours(head, hub))
        .mapToLong(layout::cellsOf)
        .sum();
  }

  /**
   * An unfit head takes no segments of other cells, but its fit neighbours keep those of its own.
   */
  static Slicing beside(String head, OpenRuns.Pool pool) {
    Map<Boolean, List<String>> byFitness =
        pool.hubs().stream()
            .filter(it -> pool.areNeighbours(head, it))
            .sorted()
            .collect(Collectors.partitioningBy(pool.candidates()::contains));
    return new Slicing(
        byFitness.getOrDefault(true, List.of()), byFitness.getOrDefault(false, List.of()), 0);
  }

  Slicing of(Layout layout, int cell) {
    Slicing near = beside(layout.owner(cell), window.pool());
    if (near.equals(Slicing.NONE)) {
      return near;
    }
    long records = Math.max(layout.covered(), layout.coveredAmong(Planner.records(window)));
    return new Slicing(
        near.hubs(),
        near.leaving(),
        sites().widthOf(layout.plan(), cell, records, layout.owners()));
  }
}
