package nearjoin.cluster.log;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/** The erasures that have begun and not ended, by {@code office/id}. */
public final class OpenErasures {
  /** Each with the last run that was complete before it. */
  private final SortedMap<String, Long> lastRuns;

  /** Since cluster version 2. The claimants of the tries that keep each open. */
  private final SortedMap<String, SortedSet<Long>> tries;

  OpenErasures(SortedMap<String, Long> lastRuns, SortedMap<String, SortedSet<Long>> tries) {
    this.lastRuns = lastRuns;
    this.tries = tries;
  }

  public boolean any() {
    return !lastRuns.isEmpty();
  }

  /** The last run that may have the record, if its erasure is open. */
  public Optional<Long> of(String office, String id) {
    return Optional.ofNullable(lastRuns.get(key(office, id)));
  }

  public List<Long> tries(String office, String id) {
    return List.copyOf(tries.getOrDefault(key(office, id), new TreeSet<>()));
  }

  /** Whether one began while this was the latest run. */
  boolean anyBeganAfter(long run) {
    return lastRuns.containsValue(run);
  }

  void begin(Entry.BeginErasure begin, long latestRun, int clusterVersion) {
    String key = key(begin.office(), begin.id());
    lastRuns.put(key, latestRun);
    if (begin.claimant() != null && clusterVersion >= Release.SECOND_VERSION) {
      Set<Long> open = tries.computeIfAbsent(key, _ -> new TreeSet<>());
      Optional.ofNullable(begin.covered()).ifPresent(it -> it.forEach(open::remove));
      open.add(begin.claimant());
    }
  }

  void end(Entry.EndErasure end) {
    String key = key(end.office(), end.id());
    Set<Long> open = tries.getOrDefault(key, new TreeSet<>());
    open.removeIf(it -> end.claimant() == null || it.equals(end.claimant()));
    if (open.isEmpty()) {
      tries.remove(key);
      lastRuns.remove(key);
    }
  }

  private static String key(String office, String id) {
    return office + "/" + id;
  }
}
