package nearjoin.join.signatures.slices.head;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import nearjoin.join.signatures.plan.Quorums;

/** Chooses the hubs of each new segment, so that its join needs no further copy. Thread-safe. */
final class SegmentPlacer {
  /**
   * An office stays with its group, where its segments can be merged, until that is so far ahead.
   */
  private static final double MOST_LEAD = 1.02;

  /** Whom the rows have to meet. */
  enum Reach {
    /** A night's few rows meet all old ones, so they go to every hub. */
    EVERY_HUB,
    /** A first run's rows meet each other, so any two of their groups share a hub. */
    QUORUM,
    /** Old rows wait for new ones to come to them. */
    PAIR,
    /** So do those of a cell that was whole, but they cross the network only once. */
    HEAD_AND_ANOTHER
  }

  private final Map<List<String>, Long> placedBytes = new HashMap<>();
  private final Map<String, List<String>> lastGroups = new HashMap<>();

  /**
   * @param hubs the present ones that take segments, the head first
   * @param width how many of them may share a first join
   */
  synchronized List<String> choose(
      String office, long bytes, Reach reach, List<String> hubs, int width) {
    Map<List<String>, Integer> weights = groupsOf(reach, hubs, width);
    if (reach == Reach.QUORUM) {
      keepAffordable(weights, hubs.getFirst(), bytes);
    }
    ToDoubleFunction<List<String>> fill =
        it ->
            (placedBytes.getOrDefault(it, 0L) + bytes / 2.0)
                / Objects.requireNonNull(weights.get(it));
    List<String> emptiest = Collections.min(weights.keySet(), Comparator.comparingDouble(fill));
    List<String> last = lastGroups.getOrDefault(office, emptiest);
    boolean stays =
        weights.containsKey(last)
            && fill.applyAsDouble(last) <= MOST_LEAD * fill.applyAsDouble(emptiest);
    List<String> group = stays ? last : emptiest;
    placedBytes.merge(group, bytes, Long::sum);
    lastGroups.put(office, group);
    return group;
  }

  /**
   * A group without the head costs more bytes than one with it. So it never gets much more than its
   * share, however large a batch is, and the run moves no more than was planned.
   */
  private void keepAffordable(Map<List<String>, Integer> weights, String head, long bytes) {
    long all =
        bytes + weights.keySet().stream().mapToLong(it -> placedBytes.getOrDefault(it, 0L)).sum();
    double mostPerWeight =
        MOST_LEAD * all / weights.values().stream().mapToInt(Integer::intValue).sum();
    weights
        .entrySet()
        .removeIf(
            it ->
                !it.getKey().contains(head)
                    && placedBytes.getOrDefault(it.getKey(), 0L) + bytes
                        > mostPerWeight * it.getValue());
  }

  private static Map<List<String>, Integer> groupsOf(Reach reach, List<String> hubs, int width) {
    Map<List<String>, Integer> weights = new LinkedHashMap<>();
    if (reach == Reach.EVERY_HUB || hubs.size() <= 2) {
      weights.put(hubs, 1);
    } else if (reach == Reach.QUORUM) {
      for (Quorums.Quorum quorum :
          Quorums.of(Math.clamp(width, 2, Math.min(hubs.size(), Quorums.MOST_HUBS)))) {
        weights.put(quorum.hubs().stream().map(hubs::get).toList(), quorum.weight());
      }
    } else if (reach == Reach.HEAD_AND_ANOTHER) {
      hubs.stream().skip(1).forEach(other -> weights.put(List.of(hubs.getFirst(), other), 1));
    } else {
      for (int apart = 1; apart < hubs.size(); apart++) {
        for (int first = 0; first + apart < hubs.size(); first++) {
          weights.put(List.of(hubs.get(first), hubs.get(first + apart)), 1);
        }
      }
    }
    return weights;
  }
}
