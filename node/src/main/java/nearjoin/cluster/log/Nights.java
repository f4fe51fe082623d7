package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The nights of a schedule. A night is begun by a request, and has that run's number. The first run
 * from that number on to complete is the night's result, and later ones are its reruns.
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public final class Nights {
  @JsonProperty("nightDateMillis")
  private long dateMillis;

  @JsonProperty("nightsWithoutResult")
  private final SortedSet<Long> withoutResult = new TreeSet<>();

  /** The last night's start, or the time at which the schedule was set if that is later. */
  public long dateMillis() {
    return dateMillis;
  }

  void begin(long run, long startMillis) {
    withoutResult.add(run);
    dateMillis = startMillis;
  }

  /** For a night that was asked for before the cluster's version knew of nights. */
  void takeOver(long run) {
    withoutResult.add(run);
  }

  void noteScheduleSet(long atMillis) {
    dateMillis = Math.max(dateMillis, atMillis);
  }

  boolean await(long run) {
    return !withoutResult.headSet(run + 1).isEmpty();
  }

  void noteComplete(long run) {
    withoutResult.headSet(run + 1).clear();
  }

  void clear() {
    dateMillis = 0;
    withoutResult.clear();
  }
}
