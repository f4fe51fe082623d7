package nearjoin.server.node.membership;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import nearjoin.config.Timing;

/**
 * The processes that call this node although no run reads their records, for its status to name.
 * Each calls again after a {@link Timing#patience}, so one that has stopped is soon forgotten.
 */
public final class Strays {
  private static final int MISSED_CALLS = 3;

  private final Timing timing;
  private final Map<String, Sighting> sightings = new ConcurrentSkipListMap<>();

  private record Sighting(String warning, long atNanos) {}

  public Strays(Timing timing) {
    this.timing = timing;
  }

  public void note(String office, String warning) {
    sightings.put(office, new Sighting(warning, System.nanoTime()));
  }

  public Map<String, String> warnings() {
    long memoryNanos = timing.patience().multipliedBy(MISSED_CALLS).toNanos();
    sightings.values().removeIf(last -> System.nanoTime() - last.atNanos() > memoryNanos);
    Map<String, String> warnings = new TreeMap<>();
    sightings.forEach((office, last) -> warnings.put(office, last.warning()));
    return warnings;
  }
}
