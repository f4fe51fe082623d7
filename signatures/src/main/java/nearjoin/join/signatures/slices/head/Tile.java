package nearjoin.join.signatures.slices.head;

import java.util.List;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.CrowdSearch;
import nearjoin.join.signatures.slices.JoinTask;
import nearjoin.join.signatures.slices.Meetings;

/**
 * Part of a join: each held segment meets all the others.
 *
 * @param within whether the held rows also meet each other
 */
record Tile(List<Listing> held, List<Listing> others, boolean within) {
  JoinTask task() {
    return new JoinTask(
        held.stream().map(Listing::name).toList(),
        others.stream().map(Listing::name).toList(),
        within);
  }

  /** What a slice must report of it. */
  Meetings meetings() {
    return new Meetings(
        CrowdSearch.orderedPairs(Listing.rowsOf(held), Listing.rowsOf(others), within),
        task().fingerprint());
  }

  double pairs() {
    double rows = (double) Listing.rowsOf(held);
    return rows * (Listing.rowsOf(others) + (within ? rows / 2 : 0));
  }

  /** The same pairs, in tiles whose sides each span at most so many ids or are one segment. */
  List<Tile> cutTo(long mostIds) {
    List<Tile> halves;
    if (spansMore(held, mostIds)) {
      List<Listing> first = held.subList(0, held.size() / 2);
      List<Listing> second = held.subList(first.size(), held.size());
      List<Listing> rest =
          within ? Stream.concat(second.stream(), others.stream()).toList() : others;
      halves = List.of(new Tile(first, rest, within), new Tile(second, others, within));
    } else if (spansMore(others, mostIds)) {
      int middle = others.size() / 2;
      halves =
          List.of(
              new Tile(held, others.subList(0, middle), within),
              new Tile(held, others.subList(middle, others.size()), false));
    } else {
      return List.of(this);
    }
    return halves.stream().flatMap(it -> it.cutTo(mostIds).stream()).toList();
  }

  private static boolean spansMore(List<Listing> side, long mostIds) {
    return side.size() > 1
        && side.stream().mapToLong(it -> it.endId() - it.firstId()).sum() > mostIds;
  }
}
