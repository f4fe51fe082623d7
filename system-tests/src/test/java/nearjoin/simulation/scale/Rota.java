package nearjoin.simulation.scale;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * Who is away: 1% of the offices on each night. A tenth of those stay away for three weeks, and
 * leave at even intervals. The others are back for the next night.
 */
final class Rota {
  private static final int LONG_NIGHTS = 21;

  private final List<String> offices;
  private final Random random;
  private final Map<String, Integer> returns = new TreeMap<>();
  private int night;
  private int longAbsences;

  Rota(List<String> offices, long seed) {
    this.offices = offices;
    random = new Random(seed);
  }

  Set<String> awayNextNight() {
    int away = Math.ceilDiv(offices.size(), 100);
    returns.values().removeIf(it -> it <= night);
    for (; longAbsences * LONG_NIGHTS <= night * Math.ceilDiv(away, 10); longAbsences++) {
      sendAway(LONG_NIGHTS);
    }
    while (returns.size() < away) {
      sendAway(1);
    }
    night++;
    return Set.copyOf(returns.keySet());
  }

  private void sendAway(int nights) {
    List<String> present = offices.stream().filter(it -> !returns.containsKey(it)).toList();
    returns.put(present.get(random.nextInt(present.size())), night + nights);
  }
}
