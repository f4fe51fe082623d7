package nearjoin.history;

import static nearjoin.history.Violation.Kind.FALSE_LOSS;
import static nearjoin.history.Violation.Kind.LOST_WRITE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import nearjoin.history.LossService.Loss;

/**
 * What clients were told during one day on which disks went back, and its check. Records may then
 * be lost, but never unseen: no run is complete without them unless it states a loss that has them.
 */
public final class RollbackHistory {
  /** By office, the acknowledged ids that it must hold, each with its sequence number. */
  private final Map<String, Map<String, Long>> acknowledged = new TreeMap<>();

  private final Set<String> wentBack = new HashSet<>();
  private final Map<Long, List<Loss>> completeRuns = new TreeMap<>();
  private final Map<String, Loss> accepted = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private long writes;
  private long lostWrites;

  public synchronized void acknowledged(String office, String id, long sequence) {
    acknowledged.computeIfAbsent(office, _ -> new HashMap<>()).put(id, sequence);
    writes++;
  }

  /** Both of the office's disks have. */
  public synchronized void wentBack(String office) {
    wentBack.add(office);
  }

  /** For a run that was asked for after the disks went back. */
  public synchronized void completed(long run, List<Loss> stated) {
    completeRuns.put(run, stated);
  }

  public synchronized void accepted(Loss loss) {
    accepted.put(loss.office(), loss);
    if (!wentBack.contains(loss.office())) {
      violations.add(new Violation(FALSE_LOSS, loss + ", though its records were not harmed"));
    }
  }

  /** Ends the day, given the ids that each office holds while no writer is at work. */
  public synchronized void endDay(Map<String, Set<String>> held) {
    acknowledged.forEach(
        (office, ids) -> {
          Map<String, Long> lost = new TreeMap<>(ids);
          lost.keySet().removeAll(held.get(office));
          if (!lost.isEmpty()) {
            checkLost(office, lost);
          }
          lostWrites += lost.size();
          lost.keySet().forEach(ids::remove);
        });
    wentBack.clear();
    completeRuns.clear();
    accepted.clear();
  }

  public synchronized List<Violation> violations() {
    return List.copyOf(violations);
  }

  public synchronized long writes() {
    return writes;
  }

  public synchronized long lostWrites() {
    return lostWrites;
  }

  private void checkLost(String office, Map<String, Long> lost) {
    String what = "%s lost %d acknowledged writes".formatted(office, lost.size());
    Loss loss = accepted.get(office);
    if (loss == null) {
      violations.add(new Violation(LOST_WRITE, what + " unseen"));
    } else if (lost.values().stream()
        .anyMatch(it -> it <= loss.surviving() || it > loss.logged())) {
      violations.add(new Violation(LOST_WRITE, what + ", some outside " + loss + ": " + lost));
    }
    completeRuns.forEach(
        (run, stated) -> {
          if (loss == null || !stated.contains(loss)) {
            violations.add(new Violation(LOST_WRITE, what + ", and run " + run + " is silent"));
          }
        });
  }
}
