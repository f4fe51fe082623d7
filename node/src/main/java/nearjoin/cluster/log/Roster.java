package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 * @param suspended the nodes that have been silent for long. Others witness writes in their place
 * @param storedLineage null before cluster version 4
 */
public record Roster(
    @JsonProperty("version") long version,
    @JsonProperty("members") SortedMap<String, Member> members,
    @JsonProperty("revoked") Set<String> revoked,
    @JsonProperty("clusterVersion") int clusterVersion,
    @JsonProperty("witnesses") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Integer witnesses,
    @JsonProperty("suspended") @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> suspended,
    @JsonProperty("lineage") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Lineage storedLineage) {
  static final Roster UNFOUNDED =
      new Roster(-1, new TreeMap<>(), Set.of(), Release.FIRST_VERSION, null, Set.of(), null);
  private static final int MAX_MEMBERS = 10_000;
  private static final int NAMED_IN_A_MESSAGE = 20;
  private static final long VERSIONS_IN_A_MILLISECOND = 1 << 14;
  private static final int LONGEST_STEP = 1 << 20;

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

  /** Names one roster among all that a cluster has had, in its present log or a lost one. */
  public record Id(@JsonProperty("epoch") long epoch, @JsonProperty("version") long version) {}

  public Id id() {
    return new Id(epoch(), version);
  }

  public Lineage lineage() {
    return Objects.requireNonNullElse(storedLineage, Lineage.NONE);
  }

  public long epoch() {
    return lineage().epoch();
  }

  /** For {@link #skipping}. */
  public static int randomStep() {
    return ThreadLocalRandom.current().nextInt(1, LONGEST_STEP);
  }

  /** Those that lost entries have joined or retired. No run completes until an operator decides. */
  public List<String> disputed() {
    return lineage().memberships().keySet().stream()
        .filter(name -> lineage().hasRetired(name) == hasMember(name))
        .toList();
  }

  public Optional<String> whyDisputed() {
    List<String> names = disputed();
    int unnamed = names.size() - NAMED_IN_A_MESSAGE;
    if (names.isEmpty() && lineage().offices() == OfficeList.IN_DOUBT) {
      return Optional.of(
          "The voters have lost a run log or its end, and may have forgotten an office. No run completes until"
              + " you give `nearjoin office confirm` your own list of all offices.");
    }
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("The voters have forgotten that these joined or retired: %s%s. No run completes until"
                    + " you repeat `nearjoin office join` or `nearjoin office retire` for each.")
                .formatted(
                    names.stream()
                        .limit(NAMED_IN_A_MESSAGE)
                        .map(it -> it + (hasMember(it) ? " (retired)" : " (joined)"))
                        .collect(Collectors.joining(", ")),
                    unnamed > 0 ? " and " + unnamed + " more" : ""));
  }

  public static Roster founding(Collection<Member> founders) {
    SortedMap<String, Member> members = new TreeMap<>();
    founders.forEach(member -> members.put(member.office(), member));
    return new Roster(0, members, Set.of(), Release.FIRST_VERSION, null, Set.of(), null);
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

  /** Their disks do not go back with the voters', and every run needs them. */
  public List<String> officesWithoutVote() {
    return offices().stream().filter(it -> !hasVoter(it)).toList();
  }

  /** Those that may witness the run log. A hub beside a voter is apt to go back with it. */
  public List<String> logWitnessCandidates() {
    Set<String> sites = new HashSet<>();
    members.values().stream().filter(Member::voter).forEach(it -> sites.add(it.site()));
    return members.values().stream()
        .filter(it -> !it.voter() && !(it.hub() && it.site() != null && sites.contains(it.site())))
        .map(Member::office)
        .toList();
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
    return new Roster(
        version, others, revoked, clusterVersion, witnesses, suspended, storedLineage);
  }

  public Roster suspending(Set<String> hubs) {
    return hubs.equals(suspended)
        ? this
        : new Roster(version + 1, members, revoked, clusterVersion, witnesses, hubs, storedLineage);
  }

  public Roster at(int newClusterVersion) {
    return newClusterVersion == clusterVersion
        ? this
        : new Roster(
            version + 1, members, revoked, newClusterVersion, witnesses, suspended, storedLineage);
  }

  Roster withWitnesses(@Nullable Integer setting) {
    return Objects.equals(setting, witnesses)
        ? this
        : new Roster(
            version + 1, members, revoked, clusterVersion, setting, suspended, storedLineage);
  }

  /** Numbers it by the time. From cluster version 4 on, that begins an epoch. */
  Roster renumbered(long millis) {
    return inEpoch(
        Math.max(
            version + 1,
            clusterVersion < Release.FOURTH_VERSION ? millis : millis * VERSIONS_IN_A_MILLISECOND));
  }

  /**
   * Begins an epoch that stays below a later founding's, as it must on an only voter's old machine.
   * A random step keeps it from the versions of lost rosters.
   */
  Roster skipping(int step) {
    return inEpoch(version + step);
  }

  private Roster inEpoch(long next) {
    return new Roster(
        next,
        members,
        revoked,
        clusterVersion,
        witnesses,
        suspended,
        clusterVersion < Release.FOURTH_VERSION ? null : lineage().inEpoch(next));
  }

  /** Changes nothing before cluster version 4. */
  Roster with(Lineage changed) {
    return clusterVersion < Release.FOURTH_VERSION || changed.equals(lineage())
        ? this
        : new Roster(version + 1, members, revoked, clusterVersion, witnesses, suspended, changed);
  }

  /**
   * With a lost roster's revocations, and what it says of each member. The voters are beyond doubt.
   */
  Roster recalling(Roster lost) {
    Map<String, Integer> memberships = new TreeMap<>(lost.lineage().memberships());
    lost.members.keySet().stream()
        .filter(it -> !hasMember(it))
        .forEach(it -> memberships.putIfAbsent(it, 0));
    Lineage merged = lineage().with(memberships).with(lost.lineage().credentials());
    Roster changed = with(merged).confirming(voters());
    for (String entry : lost.revoked) {
      changed = revoked.contains(entry) ? changed : changed.revoking(entry);
    }
    return changed;
  }

  /** An outsider speaks only for itself. */
  public Roster recallingOnly(String outsider, Roster lost) {
    return with(lineage().with(Map.of(outsider, lost.lineage().membershipOf(outsider))));
  }

  /**
   * Whether it is of a cluster that was founded as new while the other's voters may have had their
   * log, as by former voters that have lost all their files.
   */
  public boolean isRivalOf(Roster known) {
    return known.version > 0
        && lineage().newAt() > known.version
        && 2 * known.voters().stream().filter(this::hasVoter).count() < known.voters().size();
  }

  /** Takes an operator's list of all offices. Those that are no members become disputed. */
  Roster listing(Set<String> listed) {
    requireNone(
        offices().stream().filter(it -> !listed.contains(it)),
        "The list lacks %s. Add each, or retire it first.");
    if (whyDisputed().isEmpty()) {
      requireNone(
          listed.stream().filter(it -> !hasMember(it)),
          "The cluster lacks %s. Correct the list, or join each first.");
      return this;
    }
    Map<String, Integer> joined = new TreeMap<>();
    listed.stream()
        .filter(it -> !hasMember(it))
        .forEach(it -> joined.put(it, lineage().deciding(it, false).membershipOf(it)));
    return with(lineage().with(joined).with(OfficeList.CONFIRMED));
  }

  private static void requireNone(Stream<String> names, String refusal) {
    String some = names.sorted().limit(NAMED_IN_A_MESSAGE).collect(Collectors.joining(", "));
    if (!some.isEmpty()) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, refusal.formatted(some));
    }
  }

  /** Ends any dispute over these members. */
  Roster confirming(Collection<String> names) {
    Lineage decided = lineage();
    for (String name : names) {
      decided = decided.deciding(name, false);
    }
    return with(decided);
  }

  public Roster with(Member member) {
    SortedMap<String, Member> changed = new TreeMap<>(members);
    return member.equals(changed.put(member.office(), member))
        ? this
        : new Roster(
            version + 1, changed, revoked, clusterVersion, witnesses, suspended, storedLineage);
  }

  /**
   * A backup's members and any that have joined since, with this roster's voters.
   *
   * @param known those of whom the backup knows better, the retired too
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
            Math.max(version, saved.version),
            merged,
            allRevoked,
            release,
            witnesses,
            suspended,
            storedLineage)
        .renumbered(atLeast);
  }

  /**
   * For a founding after a loss: with a later roster's joins, retirements and revocations. These
   * voters stay, and these addresses, which an operator may have mended in the founding file.
   */
  public Roster continuing(Roster later) {
    SortedMap<String, Member> all = new TreeMap<>(members);
    all.values()
        .removeIf(
            it ->
                !it.voter()
                    && later.lineage().hasRetired(it.office())
                    && !later.hasMember(it.office()));
    later.members.forEach((name, member) -> all.putIfAbsent(name, member.withVoter(false)));
    return later.withMembers(all).confirming(voters());
  }

  /**
   * For a founding with other voters.
   *
   * @param highest of the versions that members have shown
   */
  public Roster withVoters(Collection<String> voters, long highest, long millis) {
    Roster changed = inEpoch(Math.max(version, highest));
    for (Member member : members.values()) {
      if (member.voter() != voters.contains(member.office())) {
        changed = changed.with(member.withVoter(!member.voter()));
      }
    }
    return changed.renumbered(millis);
  }

  Roster without(String office) {
    SortedMap<String, Member> changed = new TreeMap<>(members);
    Set<String> stillSuspended = new TreeSet<>(suspended);
    stillSuspended.remove(office);
    return changed.remove(office) == null
        ? this
        : new Roster(
            version + 1,
            changed,
            revoked,
            clusterVersion,
            witnesses,
            stillSuspended,
            storedLineage);
  }

  /** As another cluster takes it over: with that one's members, and no generations revoked. */
  Roster movedInto(Roster other) {
    SortedMap<String, Member> merged = new TreeMap<>(members);
    merged.putAll(other.members);
    merged.replaceAll((_, member) -> member.withVoter(false));
    Set<String> kept = new TreeSet<>(revoked);
    kept.removeIf(Revocations::isGeneration);
    return new Roster(version, merged, kept, clusterVersion, witnesses, suspended, storedLineage)
        .confirming(other.members.keySet());
  }

  Roster revoking(String serial) {
    Set<String> changed = new TreeSet<>(revoked);
    return changed.add(serial)
        ? new Roster(
            version + 1, members, changed, clusterVersion, witnesses, suspended, storedLineage)
        : this;
  }
}
