package nearjoin.join.signatures.office;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.MovedWords;

/**
 * The orders under which an office has signed since the latest published run.
 *
 * @param changes oldest first. The first also holds for all runs and places before it
 */
record OrderHistory(List<OrderHistory.Change> changes) {
  /**
   * An order, and the run from which it holds.
   *
   * @param firstPlaces by cell, the first place of its chain that was signed under this order
   */
  record Change(long run, MovedWords order, Map<Integer, Long> firstPlaces) {}

  static OrderHistory of(MovedWords order) {
    return new OrderHistory(List.of(new Change(0, order, Map.of())));
  }

  MovedWords at(long run) {
    return changes.get(lastWhere(change -> change.run() <= run)).order();
  }

  /** An owner's questions about a signature are answered under the order that made it. */
  MovedWords ofPlace(int cell, long place) {
    return changes.get(lastWhere(it -> it.firstPlaces().getOrDefault(cell, 0L) <= place)).order();
  }

  Optional<MovedWords> withDigest(long digest) {
    return changes.stream().map(Change::order).filter(it -> it.digest() == digest).findAny();
  }

  long lastRun() {
    return changes.getLast().run();
  }

  /**
   * With the changes that give these runs these orders. Empty if one would come before a run that
   * the chains already hold, since a chain only grows at its end.
   */
  Optional<OrderHistory> leadingTo(SortedMap<Long, MovedWords> orders, long lastSignedRun) {
    OrderHistory next = new OrderHistory(new ArrayList<>(changes));
    for (Map.Entry<Long, MovedWords> wanted : orders.entrySet()) {
      if (!next.at(wanted.getKey()).equals(wanted.getValue())) {
        if (wanted.getKey() < Math.max(lastSignedRun, lastRun())) {
          return Optional.empty();
        }
        next.changes.add(new Change(wanted.getKey(), wanted.getValue(), Map.of()));
      }
    }
    return Optional.of(next);
  }

  /** Notes that a change comes next in these chains. */
  OrderHistory beginning(int change, Map<Integer, Chain> chains) {
    Change old = changes.get(change);
    Map<Integer, Long> places = new TreeMap<>(old.firstPlaces());
    chains.forEach((cell, chain) -> places.put(cell, chain.places().count()));
    List<Change> all = new ArrayList<>(changes);
    all.set(change, new Change(old.run(), old.order(), places));
    return new OrderHistory(all);
  }

  OrderHistory rebased(long publishedRun) {
    return new OrderHistory(
        List.copyOf(changes.subList(lastWhere(it -> it.run() <= publishedRun), changes.size())));
  }

  void write(ByteWriter out) {
    out.list(
        changes,
        change ->
            change
                .order()
                .write(out.number(change.run()))
                .list(
                    change.firstPlaces().entrySet(),
                    it -> out.number(it.getKey()).number(it.getValue())));
  }

  static OrderHistory read(ByteReader in) {
    return new OrderHistory(in.list(() -> readChange(in)));
  }

  private static Change readChange(ByteReader in) {
    Change change = new Change(in.number(), MovedWords.read(in), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      change.firstPlaces().put(in.smallNumber(), in.number());
    }
    return change;
  }

  private int lastWhere(Predicate<Change> test) {
    int at = changes.size() - 1;
    while (at > 0 && !test.test(changes.get(at))) {
      at--;
    }
    return at;
  }
}
