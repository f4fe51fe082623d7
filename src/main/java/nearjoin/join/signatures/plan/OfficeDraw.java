package nearjoin.join.signatures.plan;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import nearjoin.records.store.Position;

/** Chooses the offices to ask, in proportion to their records. */
final class OfficeDraw {
  private OfficeDraw() {}

  /**
   * At most {@code most} offices with records, each with the share of all records that it stands
   * for.
   */
  static SortedMap<String, Double> of(SortedMap<String, Position> offices, int most) {
    double records = offices.values().stream().mapToLong(Position::records).sum();
    SortedMap<String, Double> drawn = new TreeMap<>();
    double before = 0;
    for (Map.Entry<String, Position> office : offices.entrySet()) {
      double share = office.getValue().records() / records;
      long draws = Math.round((before + share) * most) - Math.round(before * most);
      double weight = offices.size() <= most ? share : (double) draws / most;
      if (weight > 0) {
        drawn.put(office.getKey(), weight);
      }
      before += share;
    }
    return drawn;
  }
}
