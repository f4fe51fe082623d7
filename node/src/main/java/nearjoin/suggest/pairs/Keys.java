package nearjoin.suggest.pairs;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.List;
import nearjoin.records.roles.ColumnRole;

/** A <b>key</b> is one role or two that a rule could need to agree, as a bit for each. */
public final class Keys {
  /** The share of all pairs that may agree in a key. A scan and a join grow with it. */
  private static final double MOST_AGREEING = 0.008;

  private static final double MOST_AGREEING_OF_MANY = 0.001;
  private static final long MANY_RECORDS = 500_000;

  private Keys() {}

  /** Those in which few of the probes agree. */
  public static List<Integer> usable(List<Sketch> probes, List<ColumnRole> roles, long records) {
    double most = records < MANY_RECORDS ? MOST_AGREEING : MOST_AGREEING_OF_MANY;
    List<Integer> keys = new ArrayList<>();
    for (int first = 0; first < roles.size(); first++) {
      for (int second = first; second < roles.size(); second++) {
        int key = 1 << first | 1 << second;
        if ((first == second || roles.get(first).whole() != roles.get(second).whole())
            && agreeing(key, probes) <= most) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  /** Leaves out each key that has another as its part, and so finds no further pair. */
  public static List<Integer> widest(List<Integer> keys) {
    return keys.stream()
        .filter(key -> keys.stream().noneMatch(it -> !it.equals(key) && (key & it) == it))
        .toList();
  }

  private static double agreeing(int key, List<Sketch> probes) {
    var counts = new LongIntHashMap();
    long[] values =
        probes.stream().mapToLong(it -> it.valueOf(key)).filter(it -> it != 0).toArray();
    double pairs = 0;
    for (long value : values) {
      pairs += counts.addTo(value, 1) - 1;
    }
    return values.length < 2 ? 1 : 2 * pairs / values.length / (values.length - 1);
  }
}
