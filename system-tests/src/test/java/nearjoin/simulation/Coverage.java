package nearjoin.simulation;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.cluster.log.RunReport;
import nearjoin.faults.Fault;
import nearjoin.history.History;

/** Where faults struck, over many scenarios. */
final class Coverage {
  private final Map<String, Integer> nightsByStep = new TreeMap<>();
  private final Map<String, Integer> strikesByStep = new TreeMap<>();
  private final Map<String, Integer> runsByMode = new TreeMap<>();
  private final Map<Fault, Integer> strikesByFault = new EnumMap<>(Fault.class);
  private final Map<String, Long> checked = new TreeMap<>();

  synchronized void checked(History history) {
    history.counts().forEach((what, count) -> checked.merge(what, count, Long::sum));
  }

  synchronized long timesChecked(String what) {
    return checked.getOrDefault(what, 0L);
  }

  synchronized void seen(String step) {
    nightsByStep.merge(step, 1, Integer::sum);
  }

  synchronized void struck(String step, Fault fault) {
    strikesByStep.merge(step, 1, Integer::sum);
    strikesByFault.merge(fault, 1, Integer::sum);
  }

  synchronized void ran(RunReport run) {
    String mode = run.published() == null ? "failed" : run.published().notes().get("mode");
    runsByMode.merge(mode.replaceAll("[0-9]+", "N"), 1, Integer::sum);
  }

  synchronized Set<String> modes() {
    return Set.copyOf(runsByMode.keySet());
  }

  synchronized Set<Fault> faults() {
    return Set.copyOf(strikesByFault.keySet());
  }

  synchronized boolean sawRoute(int route) {
    return nightsByStep.keySet().stream().anyMatch(step -> step.startsWith("route " + route + " "));
  }

  /** The steps that occurred on at least so many nights, and were never struck. */
  synchronized List<String> spared(int nights) {
    return nightsByStep.keySet().stream()
        .filter(step -> nightsByStep.get(step) >= nights && !strikesByStep.containsKey(step))
        .toList();
  }

  @Override
  public synchronized String toString() {
    StringBuilder table =
        new StringBuilder(
            "Faults: " + strikesByFault + "\nRuns: " + runsByMode + "\nChecked: " + checked + "\n");
    nightsByStep.forEach(
        (step, nights) ->
            table.append(
                "%-40s on %6d nights, struck on %5d%n"
                    .formatted(step, nights, strikesByStep.getOrDefault(step, 0))));
    return table.toString();
  }
}
