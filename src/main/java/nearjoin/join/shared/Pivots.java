package nearjoin.join.shared;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses the token set from which a new block's members are given as differences. */
public final class Pivots {
  private static final int MOST_SAMPLES = 15;
  private static final int MEMBERS_PER_SAMPLE = 16;

  private Pivots() {}

  /** An odd number of the ascending members, spread over the offices. */
  public static long[] sample(long[] members) {
    int count = Math.min(MOST_SAMPLES, members.length / MEMBERS_PER_SAMPLE | 1);
    return IntStream.range(0, count)
        .mapToLong(i -> members[i * (members.length / count)])
        .toArray();
  }

  /** The tokens that half of the sets have, or more. */
  public static List<String> majority(List<List<String>> sets) {
    Map<String, Long> counts =
        sets.stream().flatMap(List::stream).collect(groupingBy(t -> t, TreeMap::new, counting()));
    counts.values().removeIf(count -> 2 * count < sets.size());
    return List.copyOf(counts.keySet());
  }
}
