package nearjoin.join.signatures.slices.head;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Deals a join to the hubs that hold its segments, so that each pair of rows meets once and the
 * hubs end together. A <em>group</em> is the segments of one side that lie on the same hubs. A
 * search costs much for each row before any pair, so a segment meets as many groups as it can in
 * one tile.
 */
final class JoinPlan {
  /** Meeting so many rows costs a row as much as being read and sorted. */
  private static final double ROWS_PER_FIXED_COST = 1e7;

  private record Group(List<String> hubs, List<Listing> segments, long rows) {
    double ownCost() {
      return cost(rows, rows / 2);
    }
  }

  /** A hub and, by their places in the list, the groups that it holds in one tile. */
  private record Seat(String hub, List<Integer> groups) {}

  /** A segment that has to meet the groups before this place in the list. */
  private record Visitor(Listing segment, int groups) {}

  private final Copies copies;
  private final List<Group> groups;
  private final Map<Seat, List<Listing>> visitors = new LinkedHashMap<>();
  private final Set<Seat> within = new HashSet<>();
  private final Map<String, Double> costs = new HashMap<>();
  private final Map<String, List<Tile>> tiles = new TreeMap<>();

  private JoinPlan(Tile join, Copies copies) {
    this.copies = copies;
    groups = groupsOf(join.held(), copies);
  }

  /** Each hub's tiles. No copy may be {@link #missingCopies missing}. */
  static Map<String, List<Tile>> of(Tile join, Copies copies) {
    return new JoinPlan(join, copies).deal(join);
  }

  /**
   * The copies without which some two segments would share no hub, as after a hub's loss. They are
   * added to the given ones, in which every segment must have a hub.
   */
  static List<HubPool.Transfer> missingCopies(Tile join, Copies copies) {
    List<HubPool.Transfer> transfers = new ArrayList<>();
    while (true) {
      List<Group> held = groupsOf(join.held(), copies);
      List<Group> others = new ArrayList<>(groupsOf(join.others(), copies));
      others.addAll(join.within() ? held : List.of());
      Optional<Move> best =
          Stream.concat(movesOf(held, others), movesOf(others, held))
              .max(
                  Comparator.comparing((Move it) -> copies.hasRoom(it.to(), it.group().rows(), 1))
                      .thenComparingDouble(Move::gain));
      if (best.isEmpty()) {
        return transfers;
      }
      for (Listing segment : best.get().group().segments()) {
        copies.add(segment, best.get().to());
        transfers.add(new HubPool.Transfer(segment, best.get().to()));
      }
    }
  }

  /** The gain is the rows that each copied row can then meet, and could not before. */
  private record Move(Group group, String to, double gain) {}

  private static Stream<Move> movesOf(List<Group> movers, List<Group> partners) {
    return movers.stream()
        .flatMap(
            mover -> {
              Map<String, Double> gains = new TreeMap<>();
              partners.stream()
                  .filter(it -> Collections.disjoint(it.hubs(), mover.hubs()))
                  .forEach(
                      it ->
                          it.hubs()
                              .forEach(hub -> gains.merge(hub, (double) it.rows(), Double::sum)));
              return gains.entrySet().stream()
                  .map(it -> new Move(mover, it.getKey(), it.getValue()));
            });
  }

  /** Work that only one hub can do is dealt first, so that the rest can even it out. */
  private Map<String, List<Tile>> deal(Tile join) {
    List<Visitor> all = new ArrayList<>();
    join.others().forEach(it -> all.add(new Visitor(it, groups.size())));
    for (int place = 0; join.within() && place < groups.size(); place++) {
      for (Listing segment : groups.get(place).segments()) {
        all.add(new Visitor(segment, place));
      }
    }
    all.sort(Comparator.comparing(Visitor::segment, Listing.LARGEST_FIRST));
    all.stream().filter(it -> hubsForAll(it).size() < 2).forEach(this::seat);
    double fairPairs = join.pairs() / Math.max(1, copies.takers().size());
    if (join.within()) {
      groups.forEach(it -> spread(it.hubs(), it.ownCost()));
      for (int place = groups.size() - 1; place >= 0; place--) {
        spread(groups.get(place).hubs(), -groups.get(place).ownCost());
        dealWithin(place, fairPairs);
      }
    }
    seatEvenly(all.stream().filter(it -> hubsForAll(it).size() >= 2).toList());
    visitors.forEach(
        (seat, others) -> {
          List<Listing> held =
              seat.groups().stream().flatMap(it -> groups.get(it).segments().stream()).toList();
          add(seat.hub(), new Tile(held, others, within.contains(seat)));
        });
    return tiles;
  }

  /** The visitor's hubs on which it meets all its groups at once. */
  private List<String> hubsForAll(Visitor visitor) {
    List<Group> due = groups.subList(0, visitor.groups());
    return copies.of(visitor.segment()).stream()
        .filter(hub -> !due.isEmpty() && due.stream().allMatch(it -> it.hubs().contains(hub)))
        .toList();
  }

  private void seat(Visitor visitor) {
    List<Integer> left = new ArrayList<>(placesOf(visitor));
    while (!left.isEmpty()) {
      Seat seat =
          copies.of(visitor.segment()).stream()
              .map(
                  hub ->
                      new Seat(
                          hub,
                          left.stream().filter(it -> groups.get(it).hubs().contains(hub)).toList()))
              .filter(it -> !it.groups().isEmpty())
              .min(
                  Comparator.<Seat>comparingInt(it -> -it.groups().size())
                      .thenComparing(Seat::hub, idlestFirst()))
              .orElseThrow();
      visitorsOf(seat).add(visitor.segment());
      charge(seat.hub(), cost(visitor.segment().rows(), rowsOf(seat.groups())));
      left.removeAll(seat.groups());
    }
  }

  /**
   * Each is first charged to all its hubs in equal parts, so that early choices foresee the rest.
   */
  private void seatEvenly(List<Visitor> free) {
    free.forEach(it -> spread(hubsForAll(it), cost(it)));
    for (Visitor visitor : free) {
      spread(hubsForAll(visitor), -cost(visitor));
      String hub = Collections.min(hubsForAll(visitor), idlestFirst());
      visitorsOf(new Seat(hub, placesOf(visitor))).add(visitor.segment());
      charge(hub, cost(visitor));
    }
  }

  private void spread(List<String> hubs, double cost) {
    hubs.forEach(hub -> charge(hub, cost / hubs.size()));
  }

  /** A group's own pairs go to one hub, unless they are over half of a hub's fair share. */
  private void dealWithin(int place, double fairPairs) {
    Group group = groups.get(place);
    List<String> hubs = group.hubs().stream().sorted(idlestFirst()).toList();
    int ways = Math.min(3, Math.min(hubs.size(), group.segments().size()));
    if (ways == 1 || (double) group.rows() * group.rows() <= fairPairs) {
      Seat seat = new Seat(hubs.getFirst(), List.of(place));
      var _ = visitorsOf(seat);
      within.add(seat);
      charge(seat.hub(), group.ownCost());
      return;
    }
    List<List<Listing>> parts = evenParts(group.segments(), ways);
    if (ways == 2) {
      addAndCharge(hubs.get(0), new Tile(parts.get(0), parts.get(1), false));
      parts.forEach(part -> addAndCharge(hubs.get(1), new Tile(part, List.of(), true)));
    } else {
      for (int i = 0; i < ways; i++) {
        addAndCharge(hubs.get(i), new Tile(parts.get(i), parts.get((i + 1) % ways), true));
      }
    }
  }

  private List<Listing> visitorsOf(Seat seat) {
    if (!visitors.containsKey(seat)) {
      charge(seat.hub(), cost(rowsOf(seat.groups()), 0));
    }
    return visitors.computeIfAbsent(seat, _ -> new ArrayList<>());
  }

  private void addAndCharge(String hub, Tile tile) {
    add(hub, tile);
    charge(
        hub,
        Listing.rowsOf(tile.held())
            + Listing.rowsOf(tile.others())
            + tile.pairs() / ROWS_PER_FIXED_COST);
  }

  private void add(String hub, Tile tile) {
    tiles.computeIfAbsent(hub, _ -> new ArrayList<>()).add(tile);
  }

  private void charge(String hub, double cost) {
    costs.merge(hub, cost / copies.coresOf(hub), Double::sum);
  }

  private Comparator<String> idlestFirst() {
    return Comparator.comparingDouble(hub -> costs.getOrDefault(hub, 0.0));
  }

  private long rowsOf(List<Integer> places) {
    return places.stream().mapToLong(it -> groups.get(it).rows()).sum();
  }

  private double cost(Visitor visitor) {
    return cost(visitor.segment().rows(), rowsOf(placesOf(visitor)));
  }

  private static double cost(long rows, long partners) {
    return rows * (1 + partners / ROWS_PER_FIXED_COST);
  }

  private static List<Integer> placesOf(Visitor visitor) {
    return IntStream.range(0, visitor.groups()).boxed().toList();
  }

  /** The smallest first, since a search holds one side in memory and streams the other. */
  private static List<Group> groupsOf(List<Listing> segments, Copies copies) {
    return segments.stream()
        .collect(Collectors.groupingBy(copies::of, LinkedHashMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(it -> new Group(it.getKey(), it.getValue(), Listing.rowsOf(it.getValue())))
        .sorted(Comparator.comparingLong(Group::rows))
        .toList();
  }

  private static List<List<Listing>> evenParts(List<Listing> segments, int count) {
    List<List<Listing>> parts =
        Stream.<List<Listing>>generate(ArrayList::new).limit(count).toList();
    long[] rows = new long[count];
    for (Listing segment : segments.stream().sorted(Listing.LARGEST_FIRST).toList()) {
      int least =
          IntStream.range(0, count)
              .boxed()
              .min(Comparator.comparingLong(it -> rows[it]))
              .orElseThrow();
      parts.get(least).add(segment);
      rows[least] += segment.rows();
    }
    return parts;
  }
}
