package nearjoin.join.signatures.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A cell's owner, and the share of all records that it gets. The hubs of a site are taken to be as
 * large as the owner.
 *
 * @param partOfSite the cell's part of its site's link and, if it is sliced, of the site's hubs
 * @param hubs how many that site has
 * @param width how many of them share a first join: 1 if the cell is not sliced
 */
record CellLoad(OwnerCapacity owner, double share, double partOfSite, int hubs, int width) {
  /** On an owner that shares nothing. */
  CellLoad(OwnerCapacity owner, double share) {
    this(owner, share, 1, 1, 1);
  }

  static List<CellLoad> ofEach(Plan plan, List<OwnerCapacity> ownerOfEachCell) {
    return IntStream.range(0, plan.cells())
        .mapToObj(cell -> new CellLoad(ownerOfEachCell.get(cell), plan.share(cell)))
        .toList();
  }

  /** How many machines share a night's join. */
  int slices() {
    return width > 1 ? hubs : 1;
  }

  /** Those that the cell gets of each machine. */
  double cores() {
    return Math.max(1, owner.cores()) * partOfEachMachine();
  }

  /** Likewise. */
  double diskBytes() {
    return Math.max(1, owner.diskBytes()) * partOfEachMachine();
  }

  private double partOfEachMachine() {
    return width > 1 ? partOfSite : 1;
  }
}
