package nearjoin.server.node.status;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.entities.EntityPublisher;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.CopyStatus;
import nearjoin.records.sources.UnreadColumn;
import nearjoin.server.node.context.MachineHealth;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.Health;
import nearjoin.server.node.context.NodeCalls.Overview;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.status.ClusterStatus.NodeStatus;
import org.jspecify.annotations.Nullable;

/** One question to every member, and the status that the answers add up to. It needs no quorum. */
public record StatusRound(Roster roster, int foundingVoters, Replies<Health> health) {
  private static final Overview UNKNOWN =
      new Overview(false, 0, null, null, null, List.of(), Set.of(), false, null, null);

  /** Enough for a first handshake over a satellite link, and short enough to wait for. */
  private static final Duration QUIET = Duration.ofSeconds(4);

  /** Well above the time that a thousand answers take. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(5);

  private static final Duration LONG_WAIT = Duration.ofMinutes(30);

  public static StatusRound ask(NodeContext context, Roster roster) throws InterruptedException {
    return new StatusRound(
        roster,
        context.founding().voters().size(),
        Parallel.askEachUntilQuiet(
            roster.members().keySet(),
            QUIET,
            office ->
                NodeCalls.HEALTH.ask(
                    context.transport(), office, NOTHING, context.timing().briefPatience())));
  }

  /** Those worth another question. One that refused this node, as an outsider, is among them. */
  public List<String> reachableVoters() {
    return roster.voters().stream().filter(voter -> !isUnreachable(voter)).toList();
  }

  /** Those of the copies of the credentials, by office. */
  public Map<String, Integer> credentialTags() {
    Map<String, Integer> tags = new TreeMap<>();
    health
        .answers()
        .forEach(
            (office, answer) ->
                Optional.ofNullable(answer.credentials()).ifPresent(tag -> tags.put(office, tag)));
    return tags;
  }

  /**
   * What the answers add up to.
   *
   * @param behind the offices whose copies of the credentials are not current
   */
  public ClusterStatus status(Set<String> behind) {
    // A deposed leader may still claim to lead, but it has applied less than its successor.
    Map.Entry<String, Overview> best =
        health.answers().entrySet().stream()
            .filter(node -> node.getValue().overview() != null)
            .map(
                node ->
                    Map.entry(node.getKey(), Objects.requireNonNull(node.getValue().overview())))
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparing(Overview::leads).thenComparingLong(Overview::applied)))
            .orElse(Map.entry("", UNKNOWN));
    Overview overview = best.getValue();
    String leader = overview.leads() ? best.getKey() : null;
    long usualClock = medianClockMillis();
    Map<String, String> links = linkProblems();
    return new ClusterStatus(
        leader,
        roster.members().values().stream()
            .map(
                member ->
                    row(
                        member,
                        roles(member, leader, overview),
                        overview,
                        usualClock,
                        behind,
                        links.get(member.office())))
            .toList(),
        health.answers().entrySet().stream()
            .filter(node -> node.getValue().vitals().mirrorSharesDisk())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet()),
        overview.latestComplete(),
        overview.newestRun(),
        overview.progress(),
        overview.progress() == null ? 0 : sentIn(overview.progress().run()),
        NoticedCredential.in(health.answers()),
        roster.clusterVersion(),
        WitnessPromise.of(roster, leader != null));
  }

  private boolean isUnreachable(String office) {
    NearjoinException failure = health.failures().get(office);
    return failure != null && failure.code() == ErrorCode.UNREACHABLE;
  }

  private Map<String, String> linkProblems() {
    Map<String, Set<String>> stalled = new TreeMap<>();
    health
        .answers()
        .forEach(
            (node, it) -> stalled.put(node, Objects.requireNonNullElse(it.stalled(), Set.of())));
    return StalledLinks.problems(
        stalled,
        roster.members().size(),
        node -> Optional.ofNullable(roster.members().get(node)).filter(Member::hub).isPresent());
  }

  private static @Nullable String both(@Nullable String one, @Nullable String other) {
    return one == null ? other : other == null ? one : one + " " + other;
  }

  private NodeStatus row(
      Member member,
      List<String> roles,
      Overview overview,
      long usualClock,
      Set<String> behind,
      @Nullable String link) {
    boolean told =
        !overview.notTold().contains(member.office()) && !behind.contains(member.office());
    Health answer = health.answers().get(member.office());
    if (answer == null) {
      NearjoinException failure = Objects.requireNonNull(health.failures().get(member.office()));
      return new NodeStatus(
          member.office(),
          member.api(),
          false,
          roles,
          0,
          0,
          0,
          Map.of(),
          Map.of(),
          both(failure.getMessage(), link),
          List.of(),
          null,
          told);
    }
    Map<String, Instant> sources = new TreeMap<>();
    answer.sources().forEach((name, millis) -> sources.put(name, Instant.ofEpochMilli(millis)));
    return new NodeStatus(
        member.office(),
        member.api(),
        true,
        roles,
        answer.position().sequence(),
        answer.position().records(),
        answer.position().dataBytes(),
        sources,
        Objects.requireNonNullElse(answer.logLags(), Map.of()),
        both(answer.problem(), link),
        warnings(member.office(), answer, overview, usualClock),
        answer.vitals().release().name(),
        told);
  }

  private List<String> warnings(String office, Health answer, Overview overview, long usualClock) {
    MachineHealth vitals = answer.vitals();
    List<String> warnings = new ArrayList<>(vitals.warnings());
    vitals.release().whyRefused(office).ifPresent(warnings::add);
    Objects.requireNonNullElse(answer.strays(), Map.<String, String>of())
        .forEach(
            (stray, warning) -> {
              // One that answers as a member has joined since, or speaks for itself.
              if (!health.answers().containsKey(stray)) {
                warnings.add(warning);
              }
            });
    List<UnreadColumn> unread = Objects.requireNonNullElse(answer.unread(), List.of());
    // Before that, none can be accepted, and an upgrade would wait for the check in vain.
    if (!unread.isEmpty() && roster.clusterVersion() >= Release.FIFTH_VERSION) {
      warnings.add(
          "Pairs are missed: %s. See `nearjoin profile --office %s`."
              .formatted(
                  unread.stream().map(UnreadColumn::inWords).collect(Collectors.joining("; ")),
                  office));
    }
    clockWarning(office, vitals.clockMillis(), usualClock).ifPresent(warnings::add);
    Overview own = answer.overview();
    if (own != null && own.lostRun() != null) {
      warnings.add(
          "No voter has the result of run %d. The next complete run takes its place."
              .formatted(own.lostRun()));
    }
    Optional.ofNullable(own).map(Overview::webhookProblem).ifPresent(warnings::add);
    Optional.ofNullable(own)
        .filter(Overview::leads)
        .map(Overview::latestComplete)
        .map(it -> it.facts().notes().get(EntityPublisher.WHY_NONE))
        .ifPresent(warnings::add);
    if (own != null && own.leads()) {
      roster.whyDisputed().ifPresent(warnings::add);
    }
    List<String> voters = roster.voters();
    if (voters.size() % 2 == 0 && voters.size() != foundingVoters && voters.contains(office)) {
      warnings.add(
          "A replacement is half done: %s all vote. Repeat it, or undo it by swapping its two names."
              .formatted(String.join(", ", voters)));
    }
    Progress progress = overview.progress();
    if (progress != null
        && progress.awaited().stream()
            .anyMatch(
                one ->
                    one.office().equals(office)
                        && usualClock - one.sinceMillis() > LONG_WAIT.toMillis())) {
      warnings.add(
          "Run %d has waited for it for over %d minutes."
              .formatted(progress.run(), LONG_WAIT.toMinutes()));
    }
    return warnings;
  }

  /** Of two clocks that differ, either may be the wrong one. */
  private Optional<String> clockWarning(String office, long own, long usual) {
    if (health.answers().size() != 2) {
      return difference(own, "most say", usual);
    }
    return health.answers().entrySet().stream()
        .filter(it -> !it.getKey().equals(office))
        .findAny()
        .flatMap(
            it -> difference(own, "the only other says", it.getValue().vitals().clockMillis()));
  }

  private static Optional<String> difference(long own, String whoSays, long theirs) {
    return Math.abs(own - theirs) > CLOCK_TOLERANCE.toMillis()
        ? Optional.of(
            "Its clock says %s, and %s %s."
                .formatted(Instant.ofEpochMilli(own), whoSays, Instant.ofEpochMilli(theirs)))
        : Optional.empty();
  }

  private long medianClockMillis() {
    long[] clocks =
        health.answers().values().stream()
            .mapToLong(one -> one.vitals().clockMillis())
            .sorted()
            .toArray();
    return clocks.length == 0 ? 0 : clocks[(clocks.length - 1) / 2];
  }

  private List<String> roles(Member member, @Nullable String leader, Overview overview) {
    List<String> roles = new ArrayList<>();
    if (member.hub()) {
      roles.add("hub");
    }
    if (overview.owners().contains(member.office())) {
      roles.add("owner");
    }
    CopyStatus copies =
        Optional.ofNullable(health.answers().get(member.office()))
            .map(it -> it.vitals().copies())
            .orElse(CopyStatus.NONE);
    if (copies.held() > 0) {
      roles.add("standby");
    }
    if (copies.hasSlice()) {
      roles.add("slice");
    }
    if (member.voter()) {
      roles.add("voter");
    }
    if (member.office().equals(leader)) {
      roles.add("leader");
    }
    return roles;
  }

  private long sentIn(long run) {
    return health.answers().values().stream()
        .filter(answer -> answer.run() == run)
        .mapToLong(Health::sentInRun)
        .sum();
  }
}
