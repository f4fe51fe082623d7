package nearjoin.join.shared;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Chooses the token set from which a new block's members are given as differences. */
public final class Pivots {
  public static final int MOST_SAMPLES = 15;
  private static final int MEMBERS_PER_SAMPLE = 16;

  private Pivots() {}

  /** A few of the ascending members, of which each is costly to fetch. */
  public static long[] sample(long[] members, int most) {
    return spread(members, Math.min(most, members.length / MEMBERS_PER_SAMPLE | 1));
  }

  /** An odd number of the ascending members, spread over the offices. The limit is odd. */
  public static long[] spread(long[] members, int most) {
    int count = Math.min(most, members.length - 1 + members.length % 2);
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
