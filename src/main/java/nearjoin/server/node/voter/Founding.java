package nearjoin.server.node.voter;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
import nearjoin.config.Timing;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.RosterNews;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;
import org.jspecify.annotations.Nullable;

/**
 * Begins a run log, at an operator's word. Voters never do that by themselves: empty disks look the
 * same on the first day as after the loss of all copies, when other nodes may hold the real log.
 */
final class Founding {
  private final NodeContext context;
  private final KnownRoster roster;
  private final boolean knownDisk;
  private volatile boolean trusted;

  /** The members that have said, since the start, that they know of no other voter. */
  private final Set<String> vouching = ConcurrentHashMap.newKeySet();

  /** A member's roster in which this only voter has been replaced. It outlasts their silence. */
  private volatile @Nullable Roster replacedIn;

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
   * @param log this voter's, which is reopened if the voters turn out to be others
   */
  Founded found(FoundingKind kind, Supplier<RunLog> log) throws InterruptedException {
    long id = new SecureRandom().nextLong();
    Timing timing = context.timing();
    // Briefly, so that the operator soon reads which voter is missing.
    Optional<Entry> entry =
        new RetryPolicy(timing.pause(), timing.pause())
            .within(timing.briefPatience(), () -> entryUnlessFounded(id, kind, log.get()));
    RunLog opened = log.get();
    if (entry.isPresent()) {
      opened.found(entry.get());
    } else if (kind == FoundingKind.ANEW && opened.read(LogState::whyAwaitingRestore).isPresent()) {
      opened.submit(entry(id, kind));
    }
    return opened.read(
        state ->
            new Founded(
                state.foundingId(),
                state.foundingId().equals(OptionalLong.of(id)),
                state.roster()));
  }

  private Optional<Entry> entryUnlessFounded(long id, FoundingKind kind, RunLog log)
      throws InterruptedException {
    if (log.confirmFounded()) {
      return Optional.empty();
    }
    learnWhoVotes(true);
    Roster known = roster.get();
    Roster newest =
        roster
            .askForNewer(others(known.members().keySet()), context.timing().briefPatience())
            .values()
            .stream()
            .flatMap(news -> Stream.ofNullable(news.roster()))
            .max(Comparator.comparingLong(Roster::version))
            .orElse(known);
    if (!log.voters().equals(Set.copyOf(known.voters()))) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "The voters are " + String.join(", ", known.voters()) + " by now.");
    } else if (log.confirmFounded()) {
      // The rosters may be those of a founding that ended just now.
      return Optional.empty();
    } else if (kind != FoundingKind.ANEW && !newest.voters().equals(known.voters())) {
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
    } else if (known.voters().size() == 1 && newest.voters().equals(known.voters())) {
      // No other voter can bring back the members that have joined, or the revocations.
      roster.adopt(newest);
    }
    return Optional.of(entry(id, kind));
  }

  /** A roster that has outlived an earlier log keeps its members and revocations. */
  private Entry entry(long id, FoundingKind kind) {
    Settings settings =
        new Settings(
            context.founding().matchSettings(),
            Settings.DEFAULT.nightly(),
            Settings.DEFAULT.keepRuns(),
            Settings.DEFAULT.deadlineSeconds(),
            context.founding().protocol());
    return new Entry.FoundCluster(
        id, kind, roster.get().at(Release.THIS.version()), settings, context.clock().millis());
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

  /**
   * For an only voter with a log, whose whole machine may have gone back to before it handed its
   * role on. One member's word stops it, and only that of two makes another the voter. Any of them
   * may have missed the replacement, so each is asked until it has answered.
   *
   * @return whether there is nothing more to ask
   */
  boolean askWhetherReplaced() throws InterruptedException {
    Roster known = roster.get();
    Set<String> members = others(known.members().keySet());
    members.removeAll(vouching);
    if (trusted || members.isEmpty() || !known.voters().equals(List.of(context.office()))) {
      return true;
    }
    Map<String, RosterNews> answers =
        roster.askForNewer(members, context.timing().election().dividedBy(5));
    List<Roster> without =
        answers.values().stream()
            .flatMap(news -> Stream.ofNullable(news.roster()))
            .filter(newer -> !newer.hasVoter(context.office()))
            .toList();
    if (without.size() > 1) {
      without.forEach(roster::adopt);
    } else if (!without.isEmpty()) {
      replacedIn = without.getFirst();
    }
    if (without.isEmpty() && whyReplaced().isEmpty()) {
      vouching.addAll(answers.keySet());
    } else {
      vouching.clear();
    }
    return vouching.containsAll(members);
  }

  /** Present while a member says that this only voter has been replaced. */
  Optional<String> whyReplaced() {
    return Optional.ofNullable(replacedIn)
        .filter(newer -> !trusted && newer.version() > roster.get().version())
        .map(newer -> String.join(", ", newer.voters()))
        .map(
            voters ->
                ("Another office says that %s has handed its role on to %s, so its disks may be old."
                        + " If so, stop it, and move its run-log folder away; if not, trust this voter.")
                    .formatted(context.office(), voters));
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
            .filter(overview -> overview != null && Boolean.TRUE.equals(overview.caughtUp()))
            .count();
    return 2 * caughtUp > voters.size();
  }

  /** The operator says that this only voter has not been replaced. */
  void trust() {
    trusted = true;
  }

  private Set<String> others(Collection<String> offices) {
    Set<String> others = new TreeSet<>(offices);
    others.remove(context.office());
    return others;
  }
}
