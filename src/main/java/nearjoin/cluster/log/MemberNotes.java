package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** What the voters keep about each member that the other members need not be sent. */
public final class MemberNotes {
  @JsonProperty("releases")
  private final SortedMap<String, Release> releases = new TreeMap<>();

  @JsonProperty("notTold")
  private final NavigableSet<String> notTold = new TreeSet<>();

  @JsonProperty("urgentRosterVersion")
  private long urgentRosterVersion;

  /** The one with which the office last checked in. */
  public Optional<Release> release(String office) {
    return Optional.ofNullable(releases.get(office));
  }

  /** The members that may not know yet of a revocation, a retirement or a voter's new address. */
  public Set<String> notTold() {
    return new TreeSet<>(notTold);
  }

  void note(String office, Release release) {
    releases.put(office, release);
  }

  /** The highest version that every member has checked in with. It never falls. */
  int clusterVersion(Roster roster) {
    int common =
        roster.members().keySet().stream()
            .mapToInt(office -> release(office).map(Release::version).orElse(0))
            .min()
            .orElse(0);
    return Math.max(roster.clusterVersion(), common);
  }

  void mustAllLearn(Roster roster) {
    urgentRosterVersion = roster.version();
    releases.keySet().retainAll(roster.members().keySet());
    notTold.clear();
    notTold.addAll(roster.members().keySet());
  }

  void told(Collection<String> offices, long rosterVersion) {
    if (rosterVersion >= urgentRosterVersion) {
      offices.forEach(notTold::remove);
    }
  }
}
