package nearjoin.join.signatures.slices.head;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.join.signatures.slices.Meetings;

/**
 * A first join in which each hub joins all the new rows that it holds, in one search. Rows that
 * share several hubs then meet on each. That costs less than dealing every pair once, since a
 * search costs much for each row before any pair, and most rows would be in two searches on a hub.
 *
 * @param repeats the meetings in the tiles beyond each pair's first
 */
record QuorumJoin(Map<String, Tile> tiles, Meetings repeats) {
  /** A hub that held more of the new rows would gain too little on one that holds all. */
  private static final double MOST_SHARE = 0.75;

  /**
   * For the pairs within a join's held side, any two of whose segments share a hub. Empty unless
   * those rows are most of the join, and well spread.
   */
  static Optional<QuorumJoin> of(Tile join, Copies copies) {
    long rows = Listing.rowsOf(join.held());
    Map<String, List<Listing>> byHub = new TreeMap<>();
    for (Listing segment : join.held()) {
      copies
          .of(segment)
          .forEach(hub -> byHub.computeIfAbsent(hub, _ -> new ArrayList<>()).add(segment));
    }
    if (!join.within()
        || rows < Listing.rowsOf(join.others())
        || byHub.values().stream().anyMatch(it -> Listing.rowsOf(it) > MOST_SHARE * rows)) {
      return Optional.empty();
    }
    Map<String, Tile> tiles = new TreeMap<>();
    byHub.forEach((hub, held) -> tiles.put(hub, new Tile(held, List.of(), true)));
    return Optional.of(new QuorumJoin(tiles, repeatsAmong(join.held(), copies)));
  }

  private static Meetings repeatsAmong(List<Listing> segments, Copies copies) {
    List<Map.Entry<List<String>, List<Listing>>> groups =
        List.copyOf(segments.stream().collect(Collectors.groupingBy(copies::of)).entrySet());
    Meetings repeats = Meetings.NONE;
    for (int i = 0; i < groups.size(); i++) {
      for (int j = 0; j <= i; j++) {
        Meetings once =
            new Tile(
                    groups.get(i).getValue(), i == j ? List.of() : groups.get(j).getValue(), i == j)
                .meetings();
        long hubs =
            groups.get(i).getKey().stream().filter(groups.get(j).getKey()::contains).count();
        for (long more = hubs - 1; more > 0; more--) {
          repeats = repeats.plus(once);
        }
      }
    }
    return repeats;
  }
}
