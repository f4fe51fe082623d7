package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.pki.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to the cluster. Every node keeps a copy, which is sent again only after a change.
 *
 * @param version 0 for the founding members, whom every node knows from its configuration
 * @param revoked the entries of {@link nearjoin.net.pki.Revocations}
 * @param clusterVersion that of the founding, or a higher {@link Release#version} that every member
 *     has had
 * @param witnesses a copy of {@link Settings#witnesses}, which an office must know while cut off
 * @param suspended the hubs that have been silent for long. Others witness writes in their place
 */
public record Roster(
    @JsonProperty("version") long version,
    @JsonProperty("members") SortedMap<String, Member> members,
    @JsonProperty("revoked") Set<String> revoked,
    @JsonProperty("clusterVersion") int clusterVersion,
    @JsonProperty("witnesses") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Integer witnesses,
    @JsonProperty("suspended") @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> suspended) {
  static final Roster UNFOUNDED =
      new Roster(-1, new TreeMap<>(), Set.of(), Release.FIRST_VERSION, null, Set.of());
  private static final int MAX_MEMBERS = 10_000;

  public Roster {
    if (members.size() > MAX_MEMBERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, "A cluster has at most " + MAX_MEMBERS + " offices.");
    }
    // Rosters that 0.3.0 stored have none.
    clusterVersion = Math.max(clusterVersion, Release.FIRST_VERSION);
    members = Collections.unmodifiableSortedMap(members);
    suspended =
        Collections.unmodifiableSortedSet(
            new TreeSet<>(Objects.requireNonNullElse(suspended, Set.of())));
  }

  public static Roster founding(Collection<Member> founders) {
    SortedMap<String, Member> members = new TreeMap<>();
    founders.forEach(member -> members.put(member.office(), member));
    return new Roster(0, members, Set.of(), Release.FIRST_VERSION, null, Set.of());
  }

  public Member member(String office) {
    Member member = members.get(office);
    if (member == null) {
      throw new NearjoinException(
          ErrorCode.NOT_FOUND, "The cluster has no office '" + office + "'.");
    }
    return member;
  }

  /** The members that have records, sorted. */
  public List<String> offices() {
    return members.values().stream().filter(it -> !it.hub()).map(Member::office).toList();
  }

  public List<String> hubs() {
    return members.values().stream().filter(Member::hub).map(Member::office).toList();
  }

  public boolean hasHub(String name) {
    Member member = members.get(name);
    return member != null && member.hub();
  }

  /** Throws for a hub, and for a stranger. */
  public void requireOffice(String name) {
    if (member(name).hub()) {
      throw hasNoRecords(name);
    }
  }

  /** The refusal of every call for a hub's records. */
  public static NearjoinException hasNoRecords(String hub) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT, hub + " is a hub, which has no records. Name an office.");
  }

  /** The other members at this one's site. Bytes to them cross no link. */
  public Set<String> neighboursOf(String name) {
    String site = hasMember(name) ? member(name).site() : null;
    return members.values().stream()
        .filter(it -> site != null && site.equals(it.site()) && !it.office().equals(name))
        .map(Member::office)
        .collect(Collectors.toUnmodifiableSet());
  }

  public List<String> voters() {
    return members.values().stream().filter(Member::voter).map(Member::office).toList();
  }

  public boolean hasVoter(String office) {
    Member member = members.get(office);
    return member != null && member.voter();
  }

  /** An only voter is its own quorum, so nothing could tell its former machine of a move. */
  public boolean hasOneVoter() {
    return voters().size() == 1;
  }

  /** The refusal of every move of an only voter. */
  public static NearjoinException cannotMove(String onlyVoter) {
    return new NearjoinException(
        ErrorCode.NOT_ALLOWED,
        "%s is the only voter, which cannot be moved or replaced. Run `nearjoin voter backup`, and restore that into empty voters, as the runbook says."
            .formatted(onlyVoter));
  }

  public boolean hasMember(String office) {
    return members.containsKey(office);
  }

  /**
   * An outsider sees only the voters: it must find them to join, or to learn that it has retired.
   * Joining raises the version, so the whole roster then replaces this part of it.
   */
  public Roster shownTo(String office) {
    if (hasMember(office)) {
      return this;
    }
    SortedMap<String, Member> voters = new TreeMap<>(members);
    voters.values().removeIf(member -> !member.voter());
    return withMembers(voters);
  }

  /** Under the same version. */
  Roster withMembers(SortedMap<String, Member> others) {
    return new Roster(version, others, revoked, clusterVersion, witnesses, suspended);
  }

  public Roster suspending(Set<String> hubs) {
    return hubs.equals(suspended)
        ? this
        : new Roster(version + 1, members, revoked, clusterVersion, witnesses, hubs);
  }

  public Roster at(int newClusterVersion) {
    return newClusterVersion == clusterVersion
        ? this
        : new Roster(version + 1, members, revoked, newClusterVersion, witnesses, suspended);
  }

  Roster withWitnesses(@Nullable Integer setting) {
    return Objects.equals(setting, witnesses)
        ? this
        : new Roster(version + 1, members, revoked, clusterVersion, setting, suspended);
  }

  Roster renumbered(long atLeast) {
    return new Roster(
        Math.max(version + 1, atLeast), members, revoked, clusterVersion, witnesses, suspended);
  }

  public Roster with(Member member) {
    SortedMap<String, Member> changed = new TreeMap<>(members);
    return member.equals(changed.put(member.office(), member))
        ? this
        : new Roster(version + 1, changed, revoked, clusterVersion, witnesses, suspended);
  }

  /**
   * A backup's members and any that have joined since, with this roster's voters.
   *
   * @param known all offices that the backup knows of, the retired too
   * @param atLeast above every version that an office may have
   */
  Roster restoring(Roster saved, Set<String> known, long atLeast) {
    SortedMap<String, Member> merged = new TreeMap<>(members);
    merged.keySet().removeAll(known);
    saved.members.forEach((office, member) -> merged.put(office, member.withVoter(false)));
    voters().forEach(voter -> merged.put(voter, member(voter)));
    Set<String> allRevoked = new TreeSet<>(revoked);
    allRevoked.addAll(saved.revoked);
    int release = Math.max(clusterVersion, saved.clusterVersion);
    return new Roster(
            Math.max(version, saved.version), merged, allRevoked, release, witnesses, suspended)
        .renumbered(atLeast);
  }

  /**
   * For a founding with other voters.
   *
   * @param atLeast above every version that an office may have
   */
  public Roster withVoters(Collection<String> voters, long atLeast) {
    Roster changed = this;
    for (Member member : members.values()) {
      if (member.voter() != voters.contains(member.office())) {
        changed = changed.with(member.withVoter(!member.voter()));
      }
    }
    return changed.renumbered(atLeast);
  }

  Roster without(String office) {
    SortedMap<String, Member> changed = new TreeMap<>(members);
    Set<String> stillSuspended = new TreeSet<>(suspended);
    stillSuspended.remove(office);
    return changed.remove(office) == null
        ? this
        : new Roster(version + 1, changed, revoked, clusterVersion, witnesses, stillSuspended);
  }

  /** As another cluster takes it over: with that one's members, and no generations revoked. */
  Roster movedInto(Roster other) {
    SortedMap<String, Member> merged = new TreeMap<>(members);
    merged.putAll(other.members);
    merged.replaceAll((_, member) -> member.withVoter(false));
    Set<String> kept = new TreeSet<>(revoked);
    kept.removeIf(Revocations::isGeneration);
    return new Roster(version, merged, kept, clusterVersion, witnesses, suspended);
  }

  Roster revoking(String serial) {
    Set<String> changed = new TreeSet<>(revoked);
    return changed.add(serial)
        ? new Roster(version + 1, members, changed, clusterVersion, witnesses, suspended)
        : this;
  }
}
