package nearjoin.audit;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Chooses records at random from all offices, each with the same chance. */
public final class EvenDraw {
  private EvenDraw() {}

  /** For each office, ascending places among its records. Takes all, if there are no more. */
  public static NavigableMap<String, long[]> places(
      NavigableMap<String, Long> recordsByOffice, int size, RandomGenerator random) {
    long total = recordsByOffice.values().stream().mapToLong(Long::longValue).sum();
    long[] places =
        (total <= size ? LongStream.range(0, total) : random.longs(0, total).distinct().limit(size))
            .sorted()
            .toArray();
    NavigableMap<String, long[]> byOffice = new TreeMap<>();
    long first = 0;
    for (var office : recordsByOffice.entrySet()) {
      byOffice.put(office.getKey(), within(places, first, office.getValue()));
      first += office.getValue();
    }
    return byOffice;
  }

  private static long[] within(long[] places, long first, long count) {
    return Arrays.stream(places)
        .map(at -> at - first)
        .filter(at -> at >= 0 && at < count)
        .toArray();
  }
}
