package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Which complete runs stay readable. It counts {@link Nights}, and keeps as many reruns. Without a
 * schedule, every run is a night.
 */
final class Retention {
  @JsonProperty("reruns")
  private final SortedSet<Long> reruns = new TreeSet<>();

  /** Of the kept runs, oldest first, those that began a night. */
  List<Long> nights(List<Long> kept) {
    return kept.stream().filter(run -> !reruns.contains(run)).toList();
  }

  /** Adds a run to the kept ones, and returns those that make way for it. */
  List<Long> add(List<Long> kept, long run, boolean rerun, int keepNights) {
    kept.add(run);
    if (rerun) {
      reruns.add(run);
    }
    List<Long> nights = nights(kept);
    long oldest = nights.get(Math.max(0, nights.size() - keepNights));
    Set<Long> surplus =
        Set.copyOf(List.copyOf(reruns).subList(0, Math.max(0, reruns.size() - keepNights)));
    List<Long> dropped = kept.stream().filter(it -> it < oldest || surplus.contains(it)).toList();
    kept.removeAll(dropped);
    reruns.retainAll(kept);
    return dropped;
  }
}
