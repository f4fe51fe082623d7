package nearjoin.join.signatures.slices.head;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which of the present hubs hold each segment. It is a copy of what the {@link HubPool} knows,
 * which a plan may change as it goes. For one thread.
 */
final class Copies {
  /** Of each segment, between runs. */
  private static final int WANTED = 2;

  private final Map<String, Integer> cores;
  private final List<String> takers;
  private final Map<Long, SortedSet<String>> holders = new HashMap<>();
  private final Map<String, Long> rows = new HashMap<>();
  private final Map<String, Long> mostRows = new HashMap<>();

  /**
   * @param cores of every present hub
   * @param takers those of them that may be given segments
   */
  Copies(Map<String, Integer> cores, List<String> takers) {
    this.cores = cores;
    this.takers = takers;
  }

  List<String> takers() {
    return takers;
  }

  /** The hub's disk takes so many rows more than it holds now. */
  void setRoom(String hub, long moreRows) {
    mostRows.put(hub, rows.getOrDefault(hub, 0L) + moreRows);
  }

  /** Whether the hub would use no more than a share of its disk, with so many more rows. */
  boolean hasRoom(String hub, long moreRows, double share) {
    return rows.getOrDefault(hub, 0L) + moreRows
        <= share * mostRows.getOrDefault(hub, Long.MAX_VALUE);
  }

  List<String> takersWithRoom() {
    return takers.stream().filter(hub -> hasRoom(hub, 1, 1)).toList();
  }

  int wanted() {
    return Math.min(WANTED, takers.size());
  }

  int coresOf(String hub) {
    return Math.max(1, cores.getOrDefault(hub, 1));
  }

  /** Sorted. */
  List<String> of(Listing segment) {
    return List.copyOf(holdersOf(segment));
  }

  List<String> onTakers(Listing segment) {
    return holdersOf(segment).stream().filter(takers::contains).toList();
  }

  void add(Listing segment, String hub) {
    if (holdersOf(segment).add(hub)) {
      rows.merge(hub, (long) segment.rows(), Long::sum);
    }
  }

  void remove(Listing segment, String hub) {
    if (holdersOf(segment).remove(hub)) {
      rows.merge(hub, (long) -segment.rows(), Long::sum);
    }
  }

  /** The rows that a hub holds for each of its cores. */
  double load(String hub) {
    return (double) rows.getOrDefault(hub, 0L) / coresOf(hub);
  }

  Comparator<String> emptiestFirst() {
    return Comparator.comparingDouble(this::load);
  }

  private SortedSet<String> holdersOf(Listing segment) {
    return holders.computeIfAbsent(segment.number(), _ -> new TreeSet<>());
  }
}
