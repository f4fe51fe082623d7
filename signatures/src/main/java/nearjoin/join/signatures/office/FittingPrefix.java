package nearjoin.join.signatures.office;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The first answers of a request that fit a budget together, and at least the very first. They may
 * be added in any order, as the store reads them, and by any thread.
 */
final class FittingPrefix<T> {
  private record Weighed<T>(T answer, long weight) {}

  private final long budget;
  private final NavigableMap<Integer, Weighed<T>> kept = new TreeMap<>();
  private int end = Integer.MAX_VALUE;
  private long weight;

  FittingPrefix(long budget) {
    this.budget = budget;
  }

  /** False once this answer, and every later one, is known not to fit. */
  synchronized boolean mayTake(int index) {
    return index < end;
  }

  synchronized void add(int index, T answer, long itsWeight) {
    if (mayTake(index)) {
      kept.put(index, new Weighed<>(answer, itsWeight));
      weight += itsWeight;
    }
    while (weight > budget && kept.size() > 1) {
      Map.Entry<Integer, Weighed<T>> last = kept.pollLastEntry();
      weight -= last.getValue().weight();
      end = last.getKey();
    }
  }

  synchronized List<T> list() {
    return kept.values().stream().map(Weighed::answer).toList();
  }
}
