package nearjoin.server.node.voter;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.history.Quorum;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.witnessing.MarkCalls;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;

/**
 * Shows a log that has gone back to before cluster version 5. Such a log is applied as earlier
 * releases do, so it cannot be in doubt. Each voter asks for itself, once after its start, and
 * answers no client until one of these holds:
 *
 * <ul>
 *   <li>Most voters have run on, or have passed this check.
 *   <li>More than half of those who would hold the log's first mark have none that it lacks.
 *   <li>A member that does not vote runs an earlier release, so the upgrade has not ended.
 * </ul>
 */
final class UpgradeCheck {

  private static final Call<Call.Nothing, Boolean> HAS_PASSED =
      new Call<>(23, "run-log", Call.Nothing.class, Boolean.class);

  private final NodeContext context;
  private final KnownRoster roster;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private final Set<LogMark> shown = ConcurrentHashMap.newKeySet();
  private final Set<String> onEarlierRelease = ConcurrentHashMap.newKeySet();
  private final Set<String> vouching = ConcurrentHashMap.newKeySet();
  private volatile boolean sawUpgrade;
  private volatile boolean foundLoss;
  private volatile boolean passed;

  UpgradeCheck(NodeContext context, KnownRoster roster) {
    this.context = context;
    this.roster = roster;
    HAS_PASSED.serve(
        new AuthorizingTransport(context.transport(), roster::requireVoter), (_, _) -> passed);
  }

  /** From a log's first mark on, its witnesses answer for it. */
  Optional<String> obstacle(LogState state) {
    if (passed || hasMark(state)) {
      return Optional.empty();
    }
    return Optional.of(
        foundLoss
            ? "The run log has gone back to before the last upgrade. Put the voters' newest disks back, or trust this voter to go on without the changes since."
            : "Most voters have restarted, and too few members have confirmed that the upgrade has not ended. Start the absent offices, or trust this voter.");
  }

  /** The log can give up such a loss only once it is upgraded again. */
  boolean hasFoundLoss() {
    return foundLoss;
  }

  /** For an operator's trust, or founding. */
  void pass() {
    passed = true;
  }

  /** For a log that has caught up. Throws unless there is nothing more to ask. */
  void ask(RunLog log) throws InterruptedException {
    passed |= log.read(UpgradeCheck::hasMark) && !foundLoss;
    if (passed || foundLoss) {
      return;
    }
    Roster logged = log.read(LogState::roster);
    Quorum quorum = log.read(LogState::logQuorum);
    List<String> voters = logged.voters();
    askEach(voters, logged);
    boolean isEnough = 2 * voters.stream().filter(vouching::contains).count() > voters.size();
    if (!isEnough) {
      askEach(List.copyOf(quorum.members()), logged);
      isEnough =
          quorum.isHeard(answered, answered)
              || quorum.members().stream().anyMatch(onEarlierRelease::contains);
    }
    // The upgrade may have ended only just now, and its first mark waits for this check.
    if ((sawUpgrade || !shown.isEmpty()) && log.readCommitted(this::lacksTheUpgrade)) {
      foundLoss = true;
    } else if (isEnough) {
      passed = true;
    } else {
      throw new NearjoinException(ErrorCode.NOT_READY, "Too few members have answered.");
    }
  }

  private boolean lacksTheUpgrade(LogState state) {
    return state.history().map(it -> shown.stream().anyMatch(it::lacks)).orElse(true);
  }

  private static boolean hasMark(LogState state) {
    return state.history().filter(it -> it.visible() > 0).isPresent();
  }

  /** An answer counts even if it comes after its round. */
  private void askEach(List<String> members, Roster logged) throws InterruptedException {
    var _ =
        Parallel.askEachUntilQuiet(
            members.stream()
                .filter(it -> !(logged.hasVoter(it) ? vouching : answered).contains(it))
                .toList(),
            context.timing().slowLeader(),
            member -> ask(member, logged.hasVoter(member)));
  }

  private boolean ask(String member, boolean votes) throws InterruptedException {
    Duration patience = context.timing().briefPatience();
    // Every release answers this, so it tells an earlier one from a node that is starting.
    Roster known = Objects.requireNonNullElse(roster.askForNewer(member).roster(), roster.get());
    boolean isUpgraded = known.clusterVersion() >= Release.FIFTH_VERSION;
    if (isUpgraded) {
      sawUpgrade = true;
    }
    try {
      shown.addAll(MarkCalls.SHOW.ask(context.transport(), member, NOTHING, patience).marks());
    } catch (NearjoinException e) {
      if (isUpgraded || e.code() != ErrorCode.NOT_READY) {
        throw e;
      }
      onEarlierRelease.add(member);
    }
    answered.add(member);
    return votes
        && (onEarlierRelease.contains(member)
            || HAS_PASSED.ask(context.transport(), member, NOTHING, patience))
        && vouching.add(member);
  }
}
