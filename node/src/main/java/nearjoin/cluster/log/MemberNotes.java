package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the voters keep about each member that the other members need not be sent. */
public final class MemberNotes {
  @JsonProperty("releases")
  private final DigestedMap<Release> releases = new DigestedMap<>();

  @JsonProperty("notTold")
  private final NavigableSet<String> notTold = new TreeSet<>();

  @JsonProperty("urgentRosterVersion")
  private long urgentRosterVersion;

  /** Since cluster version 2. It ends the tokens that were made before. */
  @JsonProperty("retiredAtMillis")
  private final SortedMap<String, Long> retiredAtMillis = new TreeMap<>();

  /** Since cluster version 2. */
  @JsonProperty("newcomer")
  private @Nullable String newcomer;

  /** Since cluster version 4. */
  @JsonProperty("retiredHubs")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final SortedSet<String> retiredHubs = new TreeSet<>();

  /** Since cluster version 4: see {@link #unheardJoins}. Each has the roster's version. */
  @JsonProperty("unheardJoins")
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private final SortedMap<String, Long> unheardJoins = new TreeMap<>();

  /** Nothing reads this and the next, but voters of cluster version 2 compare them. */
  @JsonProperty("formerRoles")
  private final SortedSet<String> formerRoles = new TreeSet<>();

  @SuppressWarnings("UnusedVariable")
  @JsonProperty("rolesInDoubt")
  private boolean rolesInDoubt;

  /** The voter that a half-done replacement has added. */
  public Optional<String> newcomer() {
    return Optional.ofNullable(newcomer);
  }

  public Map<String, Long> retiredAtMillis() {
    return new TreeMap<>(retiredAtMillis);
  }

  /** The one with which the office last checked in. */
  public Optional<Release> release(String office) {
    return Optional.ofNullable(releases.get(office));
  }

  /** The members that may not know yet of a revocation, a retirement or a voter's new address. */
  public Set<String> notTold() {
    return new TreeSet<>(notTold);
  }

  /**
   * The offices of whose joining only the voters' disks may know. They take no write yet. Every run
   * needs the older offices, so one of those that knows would stop voters that have gone back.
   */
  public List<String> unheardJoins(Roster roster) {
    return unheardJoins.isEmpty() || olderOffices(roster).isEmpty()
        ? List.of()
        : unheardJoins.keySet().stream().filter(roster::hasMember).toList();
  }

  private List<String> olderOffices(Roster roster) {
    return roster.officesWithoutVote().stream()
        .filter(it -> !unheardJoins.containsKey(it))
        .toList();
  }

  void noteJoined(String office, Roster roster) {
    unheardJoins.put(office, roster.version());
    if (olderOffices(roster).isEmpty()) {
      unheardJoins.clear();
    }
    mustLearn(olderOffices(roster), roster.version());
  }

  void excuseUnheardJoins() {
    unheardJoins.clear();
  }

  void noteVoterChange(String office, boolean added) {
    newcomer = added ? office : null;
    if (!added) {
      noteLostRole(office);
    }
  }

  void noteLostRole(String office) {
    formerRoles.add(office);
  }

  void doubtRoles() {
    rolesInDoubt = true;
  }

  void noteRetired(String office, long atMillis) {
    retiredAtMillis.put(office, atMillis);
  }

  /** Their times were lost with a log, so the latest that they can be stands in. */
  void noteForgottenRetirements(Lineage logged, Roster now, long atMillis) {
    if (now.clusterVersion() >= Release.FIFTH_VERSION) {
      now.lineage()
          .memberships()
          .forEach(
              (name, count) -> {
                if (count > logged.membershipOf(name) && !now.hasMember(name)) {
                  retiredAtMillis.merge(name, atMillis, Math::max);
                }
              });
    }
  }

  void noteRetiredHub(String name) {
    retiredHubs.add(name);
  }

  boolean wasHub(String name) {
    return retiredHubs.contains(name);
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
    releases.keySet().stream()
        .filter(it -> !roster.hasMember(it))
        .toList()
        .forEach(releases::remove);
    notTold.clear();
    notTold.addAll(roster.members().keySet());
  }

  void mustLearn(Collection<String> some, long rosterVersion) {
    if (!some.isEmpty()) {
      urgentRosterVersion = rosterVersion;
      notTold.addAll(some);
    }
  }

  void told(Collection<String> offices, long rosterVersion, Roster roster) {
    if (!unheardJoins.isEmpty() && olderOffices(roster).stream().anyMatch(offices::contains)) {
      unheardJoins.values().removeIf(it -> it <= rosterVersion);
    }
    if (rosterVersion >= urgentRosterVersion) {
      offices.forEach(notTold::remove);
    }
  }
}
