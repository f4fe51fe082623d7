package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Verdict events that this voter has met but no longer holds, and that the others may lack. Voters
 * whose states differ accept different events, and release 0.4.0 lets them differ unseen. So each
 * keeps what it drops until it has found that in the common history, or has put it there.
 *
 * <p>This is the voter's own: it is in snapshots, but no entry's effect depends on it.
 */
public final class DisplacedVerdicts {
  /** Several times what the log holds. Those that came first stay, as they are from before. */
  private static final int MOST_BYTES = 8 << 20;

  @JsonProperty("events")
  private final List<Event> events = new ArrayList<>();

  /**
   * One event's bytes.
   *
   * @param refused whether this voter never applied it
   * @param raced whether it was refused for other events, and not for the result that it judges
   */
  public record Event(
      @JsonProperty("bytes") byte[] bytes,
      @JsonProperty("refused") boolean refused,
      @JsonProperty("raced") boolean raced) {}

  /** Oldest first. */
  public List<Event> all() {
    return List.copyOf(events);
  }

  /** Takes some of those that {@link #all} gave. */
  public void forget(Collection<Event> settled) {
    Set<Event> gone = Collections.newSetFromMap(new IdentityHashMap<>());
    gone.addAll(settled);
    events.removeIf(gone::contains);
  }

  void add(List<byte[]> dropped) {
    addAll(dropped.stream().map(bytes -> new Event(bytes, false, false)).toList());
  }

  void addRefused(List<byte[]> refused, boolean raced) {
    addAll(refused.stream().map(bytes -> new Event(bytes, true, raced)).toList());
  }

  void addAll(List<Event> dropped) {
    if (events.stream().mapToLong(it -> it.bytes().length).sum() < MOST_BYTES) {
      events.addAll(dropped);
    }
  }
}
