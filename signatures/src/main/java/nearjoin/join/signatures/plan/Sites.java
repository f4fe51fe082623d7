package nearjoin.join.signatures.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Which owners share a link, and can share a cell's join as slices.
 *
 * @param ofHubs the site of each hub that has one, and may be given work
 * @param recordBytes the mean size of a record, over the number of rules that send it
 */
public record Sites(Map<String, String> ofHubs, double recordBytes) {
  public static final Sites NONE = new Sites(Map.of(), 0);

  /**
   * A run moves under a tenth of the data, within sites too. The cost model errs on the high side.
   */
  private static final double MOST_MOVED = 0.095;

  /** Slices cost bytes within the site, and more machines to wait for. */
  private static final double LEAST_SAVED_SECONDS = 2 * CostModel.FIXED_SECONDS;

  /** A cell is spread before it fills its owner's disk. */
  private static final double MOST_DISK_USE = 0.5;

  /** The hubs at this owner's site, itself included, by name. None unless it is such a hub. */
  public List<String> hubsBeside(String owner) {
    String site = ofHubs.get(owner);
    return ofHubs.keySet().stream()
        .filter(it -> Objects.equals(ofHubs.get(it), site))
        .sorted()
        .toList();
  }

  /** How many hubs should share a first join of the cell: 1 if slices do not pay. */
  public int widthOf(Plan plan, int cell, long records, List<OwnerCapacity> ownerOfEachCell) {
    CostModel model = CostModel.of(plan.order(), plan.lengths(), records);
    return share(CellLoad.ofEach(plan, ownerOfEachCell), model).get(cell).width();
  }

  /** The share of the data that a first run should leave of its tenth, if no cell is sliced. */
  public static double shareLeft(Plan plan, double recordBytes) {
    CostModel model = CostModel.of(plan.order(), plan.lengths(), plan.records());
    return MOST_MOVED - plan.copiesOfARecord() * model.bytesOfARecord(0) / recordBytes;
  }

  /** The same cells, each with its part of its site's link and hubs. */
  List<CellLoad> share(List<CellLoad> cells, CostModel model) {
    double copies = cells.stream().mapToDouble(CellLoad::share).sum();
    List<CellLoad> shared = new ArrayList<>();
    for (CellLoad cell : cells) {
      List<String> hubs = hubsBeside(cell.owner().office());
      double atSite =
          cells.stream()
              .filter(it -> hubs.contains(it.owner().office()))
              .mapToDouble(CellLoad::share)
              .sum();
      double part = atSite == 0 ? 1 : cell.share() / atSite;
      shared.add(
          new CellLoad(
              cell.owner(), cell.share(), part, hubs.size(), widthOf(cell, part, copies, model)));
    }
    return shared;
  }

  /** One owner of each site comes before a second of any, since only it brings another link. */
  List<OwnerCapacity> inTurns(List<OwnerCapacity> bestFirst) {
    Map<String, Integer> seen = new HashMap<>();
    Map<OwnerCapacity, Integer> turns = new HashMap<>();
    for (OwnerCapacity owner : bestFirst) {
      String site = ofHubs.get(owner.office());
      turns.put(owner, site == null ? 1 : seen.merge(site, 1, Integer::sum));
    }
    return bestFirst.stream()
        .sorted(Comparator.comparing(it -> turns.getOrDefault(it, 1)))
        .toList();
  }

  /**
   * Slices store and read each row more than once. So where cuts already give each hub of a site a
   * cell, slicing them all would only add to every hub's work and disk.
   *
   * @param part the cell's part of its site's signatures
   * @param copies to how many cells a record goes, on average
   */
  private int widthOf(CellLoad whole, double part, double copies, CostModel model) {
    int hubs = hubsBeside(whole.owner().office()).size();
    int width = Math.clamp(hubs, 1, Quorums.MOST_HUBS);
    while (width > 1
        && copies * model.bytesOfARecord(Quorums.forwards(width)) > MOST_MOVED * recordBytes) {
      width--;
    }
    CellLoad sliced = new CellLoad(whole.owner(), whole.share(), part, hubs, width);
    boolean quicker = model.joinSeconds(whole) - model.joinSeconds(sliced) >= LEAST_SAVED_SECONDS;
    double diskUse = model.diskUse(whole);
    boolean pays =
        quicker
            ? model.diskUse(sliced) <= Math.max(1, diskUse)
            : diskUse > MOST_DISK_USE && model.diskUse(sliced) <= diskUse;
    return pays ? width : 1;
  }
}
