package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which earlier rosters the run log accounts for. Any other is from entries that it has lost. */
final class RosterEpochs {
  /** A roster from before these is merely taken in once more. */
  private static final int MOST_REMEMBERED = 1000;

  /** By {@link Lineage#epoch}, where this log has left it. */
  @JsonProperty("ends")
  private final NavigableMap<Long, End> ends = new TreeMap<>();

  /** The versions of the lost rosters that it has taken in. */
  @JsonProperty("recalled")
  private final NavigableSet<Long> recalled = new TreeSet<>();

  /** The version of the roster with which this log was founded. */
  @JsonProperty("foundedFrom")
  private long foundedFrom;

  /** How many have changed the state, barriers aside. */
  @JsonProperty("entries")
  private long entries;

  /** Whether an operator has listed all offices since the log can last have gone back. */
  @JsonProperty("listed")
  private boolean listed;

  /** Runs up to this one may be published although too few offices have heard of them. */
  @JsonProperty("excusedRun")
  private long excusedRun;

  /** The highest run whose notice this log has let the leader send. */
  @JsonProperty("announcedRun")
  private long announcedRun;

  private record End(
      @JsonProperty("version") long version, @JsonProperty("entries") long entries) {}

  void countEntry() {
    entries++;
  }

  /** Whether this log went on from an earlier state, which was in that epoch. */
  boolean follow(RosterEpochs earlier, long itsEpoch, long ownEpoch) {
    End end = itsEpoch == ownEpoch ? new End(0, entries) : ends.get(itsEpoch);
    return end != null && earlier.entries <= end.entries();
  }

  boolean areOfficesListed() {
    return listed;
  }

  void noteListed(boolean areListed) {
    listed = areListed;
  }

  long excusedRun() {
    return excusedRun;
  }

  void noteExcused(long run) {
    excusedRun = run;
  }

  long announcedRun() {
    return announcedRun;
  }

  void noteAnnounced(long run) {
    announcedRun = Math.max(announcedRun, run);
  }

  long foundedFrom() {
    return foundedFrom;
  }

  void noteFounding(Roster first) {
    foundedFrom = first.version();
  }

  void noteEnd(Roster last) {
    ends.put(last.epoch(), new End(last.version(), entries));
    if (ends.size() > MOST_REMEMBERED) {
      ends.pollFirstEntry();
    }
  }

  /** Returns whether it is the first time. */
  boolean noteRecalled(Roster lost) {
    if (recalled.size() > MOST_REMEMBERED) {
      recalled.pollFirst();
    }
    return recalled.add(lost.version());
  }

  boolean contain(Roster.Id id) {
    End end = ends.get(id.epoch());
    return end != null && id.version() <= end.version();
  }
}
