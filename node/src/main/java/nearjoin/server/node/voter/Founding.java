package nearjoin.server.node.voter;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.BootstrapConfig;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;

/**
 * Begins a run log, at an operator's word. Voters never do that by themselves: empty disks look the
 * same on the first day as after the loss of all copies, when other nodes may hold the real log.
 */
final class Founding {
  /** Whether an office has a run log's folder. */
  static final Call<Call.Nothing, Boolean> HAS_LOG =
      new Call<>(135, "members", Call.Nothing.class, Boolean.class);

  private final NodeContext context;
  private final KnownRoster roster;
  private final boolean knownDisk;
  private volatile boolean trusted;

  /**
   * The founding's way to this node's log, which is reopened if the voters turn out to be others.
   */
  interface OwnLog {
    /**
     * Empty for an only voter that has none. Throws while the log is not open for another reason.
     */
    Optional<RunLog> unlessUnopened();

    /** Lets an only voter open one. Throws {@code NOT_READY} until it is open. */
    RunLog open();
  }

  /**
   * @param knownDisk whether the node has records or a roster, so that this is not its first day
   */
  Founding(NodeContext context, KnownRoster roster, boolean knownDisk) {
    this.context = context;
    this.roster = roster;
    this.knownDisk = knownDisk;
  }

  /**
   * Founds the cluster, unless it is founded.
   *
   * @param voters those that take an only voter's place, or none to keep the present ones
   */
  Founded found(FoundingKind kind, Set<String> voters, OwnLog own) throws InterruptedException {
    if (kind == FoundingKind.FIRST && !voters.isEmpty()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A new cluster's voters are those of its founding file.");
    }
    long id = new SecureRandom().nextLong();
    // Briefly, so that the operator soon reads which voter is missing.
    Optional<Entry> entry = briefly(() -> entryUnlessFounded(id, kind, voters, own));
    RunLog log = briefly(own::open);
    if (entry.isPresent()) {
      log.found(entry.get());
    } else if (differFromPresent(voters)) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "The cluster is founded, so its voters stay. Stop them, and move their run-log folders away first.");
    } else if (kind == FoundingKind.ANEW && log.read(LogState::whyAwaitingRestore).isPresent()) {
      log.submit(entry(id, kind, roster.get()));
    }
    return log.read(
        state ->
            new Founded(
                state.foundingId(),
                state.foundingId().equals(OptionalLong.of(id)),
                state.roster()));
  }

  private Optional<Entry> entryUnlessFounded(
      long id, FoundingKind kind, Set<String> voters, OwnLog own) throws InterruptedException {
    if (isFounded(own)) {
      return Optional.empty();
    }
    learnWhoVotes(true);
    Roster known = roster.get();
    Map<String, NodeCalls.RosterNews> answers =
        roster.askForNewer(others(known.members().keySet()), context.timing().briefPatience());
    Roster newest =
        answers.values().stream()
            .flatMap(news -> Stream.ofNullable(news.roster()))
            .max(Comparator.comparingLong(Roster::version))
            .orElse(known);
    if (own.unlessUnopened()
        .filter(log -> !log.voters().equals(Set.copyOf(known.voters())))
        .isPresent()) {
      throw votersHaveChanged();
    } else if (isFounded(own)) {
      // The rosters may be those of a founding that ended just now.
      return Optional.empty();
    }
    requireWanted(kind, known, newest);

    Roster first = known;
    if (known.hasOneVoter() && newest.voters().equals(known.voters())) {
      // No other voter can bring back the members that have joined, or the revocations.
      first = newest;
    }
    if (kind == FoundingKind.ANEW) {
      first = first.continuing(newest);
    }
    if (first.hasOneVoter()) {
      first = first.with(roster.edits().asFounder(first.member(context.office())));
    }
    String self = context.office();
    if (known.hasOneVoter()
        && (differFromPresent(voters)
            || !first.member(self).address().equals(known.member(self).address()))) {
      requireFewAbsent(known, answers.keySet());
    }
    if (differFromPresent(voters)) {
      seat(voters, first, newest.version(), own);
      throw votersHaveChanged();
    }
    return Optional.of(entry(id, kind, first));
  }

  /** The operator says that no earlier copy of this only voter will run again. */
  void trust() {
    trusted = true;
  }

  /**
   * Members that miss an only voter's move would vouch for its old machine; see {@link
   * OnlyVoterCheck}.
   */
  private void requireFewAbsent(Roster known, Set<String> present) {
    Set<String> absent = others(known.members().keySet());
    absent.removeAll(present);
    if (!trusted && !absent.isEmpty() && 2 * (absent.size() + 1) > known.members().size()) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          ("An old copy of %s could go on with the members that do not answer, such as %s. Start"
                  + " them. If no such copy will ever run, trust this voter.")
              .formatted(context.office(), absent.iterator().next()));
    }
  }

  /** Refuses a founding that the members' rosters speak against, unless the operator insists. */
  private void requireWanted(FoundingKind kind, Roster known, Roster newest) {
    if (kind != FoundingKind.ANEW && !newest.voters().equals(known.voters())) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          ("Other offices say that the voters are %s, so nothing was founded. Mark those as the"
                  + " voters in the founding file of %s, and restart it. If they are lost for good,"
                  + " run `nearjoin voter found --anew`.")
              .formatted(String.join(", ", newest.voters()), context.office()));
    } else if (kind == FoundingKind.FIRST && newest.version() > 0) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "This cluster was founded before, and its voters have lost their run log. Nothing was"
              + " founded. Run `nearjoin voter restore`. With no backup, add --anew: the results,"
              + " verdicts, settings and the cluster's credentials are then lost.");
    }
  }

  /**
   * An only voter that has no log names the voters of the next. Every office takes a roster from
   * it, and with no log there is nothing that a second one could contradict.
   */
  private void seat(Set<String> voters, Roster before, long highest, OwnLog own)
      throws InterruptedException {
    if (own.unlessUnopened().isPresent()) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "Only an only voter with no run-log folder can name other voters. Once several are founded, use `nearjoin voter replace`.");
    } else if (!Set.of(1, 3, 5).contains(voters.size())) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "Name 1, 3 or 5 voters.");
    }
    voters.forEach(before::member);
    Duration patience = context.timing().briefPatience();
    for (String voter : others(voters)) {
      if (HAS_LOG.ask(context.transport(), voter, Call.Nothing.NOTHING, patience)) {
        throw new NearjoinException(
            ErrorCode.NOT_ALLOWED,
            voter
                + " has a run log from an earlier time as a voter. Move its run-log folder away.");
      }
    }
    Roster after =
        before.at(Release.THIS.version()).withVoters(voters, highest, context.clock().millis());
    // First here, so that a voter that misses the news finds it when it next checks in.
    roster.adopt(after);
    Parallel.askEach(
        others(after.members().keySet()),
        member -> OfficeCalls.ROSTER.ask(context.transport(), member, after, patience));
  }

  private static boolean isFounded(OwnLog own) throws InterruptedException {
    Optional<RunLog> log = own.unlessUnopened();
    return log.isPresent() && log.get().confirmFounded();
  }

  private boolean differFromPresent(Set<String> voters) {
    return !voters.isEmpty() && !voters.equals(Set.copyOf(roster.get().voters()));
  }

  private NearjoinException votersHaveChanged() {
    return new NearjoinException(
        ErrorCode.NOT_READY,
        "The voters are " + String.join(", ", roster.get().voters()) + " by now.");
  }

  private <T> T briefly(RetryPolicy.Request<T> request) throws InterruptedException {
    Timing timing = context.timing();
    return new RetryPolicy(timing.pause(), timing.pause()).within(timing.briefPatience(), request);
  }

  /** A roster that has outlived an earlier log keeps its members and revocations. */
  private Entry entry(long id, FoundingKind kind, Roster first) {
    Settings settings =
        new Settings(
            context.founding().matchSettings(),
            Settings.DEFAULT.nightly(),
            Settings.DEFAULT.keepRuns(),
            Settings.DEFAULT.deadlineSeconds(),
            // Hubs may have joined since the cluster left the first day's protocol.
            first.hubs().isEmpty() ? context.founding().protocol() : Protocol.SIGNATURES,
            context.founding().witnesses(),
            Settings.DEFAULT.planFor(),
            Settings.DEFAULT.remoteCopy(),
            MatchSettings.LATEST_REVISION);
    if (kind == FoundingKind.FIRST) {
      // Later, members may have retired. Then as many witness as there are.
      BootstrapConfig.checkWitnesses(settings.witnesses(), roster.get().members().size());
    }
    return new Entry.FoundCluster(
        id, kind, first.at(Release.THIS.version()), settings, context.clock().millis());
  }

  /** Gives a log from before cluster version 3 its founding id. For its leader. */
  static void nameIfDue(RunLog log) throws InterruptedException {
    if (log.read(
        state ->
            state.foundingId().isEmpty()
                && state.roster().clusterVersion() >= Release.THIRD_VERSION)) {
      log.append(new Entry.NameFounding(new SecureRandom().nextLong()));
    }
  }

  /**
   * For a voter whose log is not founded. The founding file names the voters of the first day, and
   * the later roster may be lost with the disks. A member's key must not make voters, so a member's
   * word is taken only by a node that has been in the cluster, and that no voter can tell.
   *
   * @param allEmpty whether all voters are known to have no log
   */
  void learnWhoVotes(boolean allEmpty) throws InterruptedException {
    Set<String> voters = others(roster.get().voters());
    boolean allAnswer = true;
    for (String voter : voters) {
      allAnswer &= roster.refreshFrom(List.of(voter));
    }
    if (knownDisk
        && (allEmpty || !allAnswer)
        && (roster.get().version() == 0 || voters.isEmpty())) {
      roster.refreshFrom(others(roster.get().members().keySet()));
    }
  }

  /** Whether most voters are at work without this one, so that it can take its log from them. */
  boolean othersHaveTheLog() throws InterruptedException {
    List<String> voters = roster.get().voters();
    long caughtUp =
        Parallel.askEach(
                others(voters),
                voter ->
                    NodeCalls.HEALTH.ask(
                        context.transport(),
                        voter,
                        Call.Nothing.NOTHING,
                        context.timing().briefPatience()))
            .answers()
            .values()
            .stream()
            .map(NodeCalls.Health::overview)
            .filter(overview -> overview != null && overview.caughtUp())
            .count();
    return 2 * caughtUp > voters.size();
  }

  private Set<String> others(Collection<String> offices) {
    Set<String> others = new TreeSet<>(offices);
    others.remove(context.office());
    return others;
  }
}
