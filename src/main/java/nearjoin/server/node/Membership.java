package nearjoin.server.node;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.OfficeName;
import nearjoin.net.transport.Address;
import nearjoin.records.store.Position;
import nearjoin.server.node.NodeCalls.Replacement;

/** An operator's changes to who belongs. Each can be repeated after a failure at any step. */
final class Membership {
  private static final int MAX_TEXT_CHARACTERS = 1000;

  private final VoterContext context;
  private final RosterDelivery delivery;
  private final Lock replacing = new ReentrantLock();

  Membership(VoterContext context, RosterDelivery delivery) {
    this.delivery = delivery;
    this.context = context;
    NodeCalls.REPLACE_VOTER.serve(context.transport(), (_, change) -> replaceInTurn(change));
  }

  void put(Member member) throws InterruptedException {
    OfficeName.check(member.office());
    Address.parse(member.address());
    requireShort("An API's address", member.api());
    Member before = context.log().readConfirmed(LogState::roster).members().get(member.office());
    context.log().submit(new Entry.PutMember(member));
    // An owner may be calling the old address just now, in a run that is past its cutoffs.
    boolean moved = before != null && !before.address().equals(member.address());
    delivery.tell(
        moved ? context.log().read(LogState::roster).members().keySet() : List.of(member.office()));
  }

  /**
   * Every member is told now, and not at its next cutoff, so that it stops answering the office.
   * Returns whether the office itself was told.
   */
  boolean retire(String office) throws InterruptedException {
    context.log().submit(new Entry.Retire(office, context.clock().millis()));
    Set<String> offices = new TreeSet<>(context.log().read(LogState::roster).members().keySet());
    offices.add(office);
    return !delivery.tell(offices).contains(office);
  }

  /** Returns the members that could not be told. */
  Set<String> revoke(List<String> entries) throws InterruptedException {
    for (String entry : entries) {
      context.log().submit(new Entry.Revoke(entry));
    }
    delivery.tell(delivery.notTold());
    return delivery.notTold();
  }

  /** The office begins its new incarnation first, and takes no write until that is logged. */
  AcceptedLoss acceptLoss(String office, String reason) throws InterruptedException {
    requireShort("A reason", reason);
    context.log().readConfirmed(state -> state.roster().member(office));
    Position logged =
        context
            .log()
            .read(state -> state.position(office))
            .orElseThrow(
                () ->
                    new NearjoinException(
                        ErrorCode.BAD_INPUT,
                        "The voters know of no write at " + office + ", so no loss is known."));
    ClientCall.requireCurrentWanted(context.log());
    Position left;
    try {
      left =
          NodeCalls.GIVE_UP_ON.ask(
              context.transport(), office, logged, context.timing().patience());
    } catch (NearjoinException e) {
      return acceptedJustNow(office, logged)
          .filter(_ -> e.code() == ErrorCode.BAD_INPUT)
          .orElseThrow(() -> e);
    }
    AcceptedLoss loss =
        new AcceptedLoss(
            office,
            left.incarnation(),
            logged.sequence(),
            left.sequence(),
            reason,
            context.clock().millis());
    context.log().submit(new Entry.AcceptLoss(loss, left));
    delivery.tell(List.of(office));
    return loss;
  }

  void replaceVoter(String leaving, String joining) throws InterruptedException {
    Retry.within(
        context.timing(),
        () -> {
          long rosterVersion = context.log().readConfirmed(LogState::roster).version();
          ClientCall.requireCurrentWanted(context.log());
          return NodeCalls.REPLACE_VOTER.ask(
              context.transport(),
              context.log().requireLeader(),
              new Replacement(leaving, joining, rosterVersion),
              context.timing().patience());
        });
  }

  /** Two at once could each remove a voter by a list that the other has outdated. */
  private Nothing replaceInTurn(Replacement change) throws InterruptedException {
    if (!replacing.tryLock()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "A voter is being replaced already.");
    }
    try {
      return replaceAsLeader(change);
    } finally {
      replacing.unlock();
    }
  }

  /** Adds before it removes, so the log and the results are never on fewer voters than before. */
  private Nothing replaceAsLeader(Replacement change) throws InterruptedException {
    context.log().append(new Entry.Barrier());
    Roster roster = context.log().read(LogState::roster);
    if (change.rosterVersion() != null && change.rosterVersion() != roster.version()) {
      // A request that was held up on its way must not undo a later replacement.
      throw new NearjoinException(ErrorCode.NOT_READY, "The members have changed meanwhile.");
    } else if (!isStillToDo(change, roster)) {
      return NOTHING;
    }
    // The joining office must answer before the log counts on it.
    OfficeCalls.ROSTER.ask(
        context.transport(), change.joining(), roster, context.timing().patience());
    context.log().append(new Entry.SetVoter(change.joining(), true));
    delivery.tell(List.of(change.joining()));
    Set<String> voters = new TreeSet<>(context.voters());
    Set<String> staying = new TreeSet<>(voters);
    staying.remove(change.leaving());
    // After a half-done replacement, the one whom the log lacks need not be the one named now.
    if (!context.log().voters().containsAll(staying)) {
      context.log().setVoters(voters);
    }
    awaitCaughtUp(change.joining());
    if (change.leaving().equals(context.self())) {
      context.log().handOverTo(change.joining());
      throw new NearjoinException(
          ErrorCode.NOT_LEADER, context.self() + " has handed over the lead.");
    }
    context.log().setVoters(staying);
    context.log().append(new Entry.SetVoter(change.leaving(), false));
    delivery.tell(List.of(change.leaving()));
    return NOTHING;
  }

  private boolean isStillToDo(Replacement change, Roster roster) {
    boolean leaves = roster.member(change.leaving()).voter();
    boolean joined = roster.member(change.joining()).voter();
    // Clusters have an odd number of voters, except in the middle of a replacement.
    boolean halfDone =
        roster.voters().size() % 2 == 0 && !change.leaving().equals(change.joining());
    if (!leaves && !joined) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, change.leaving() + " is not a voter.");
    } else if (leaves && joined && !halfDone) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, change.joining() + " is a voter already.");
    } else if (!joined && halfDone) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "An earlier replacement is half done: %s all vote. Repeat it, or undo it by swapping its two names."
              .formatted(String.join(", ", roster.voters())));
    }
    return leaves;
  }

  private void awaitCaughtUp(String voter) throws InterruptedException {
    Retry.within(
        context.timing(),
        () -> {
          NodeCalls.Health health =
              NodeCalls.HEALTH.ask(
                  context.transport(), voter, NOTHING, context.timing().patience());
          if (health.overview() == null || health.problem() != null) {
            throw new NearjoinException(
                ErrorCode.NOT_READY,
                "%s has not caught up as a voter yet. %s Repeat the command to go on."
                    .formatted(voter, Optional.ofNullable(health.problem()).orElse("")));
          }
          return NOTHING;
        });
  }

  private Optional<AcceptedLoss> acceptedJustNow(String office, Position logged) {
    return context.log().read(LogState::losses).stream()
        .filter(loss -> loss.office().equals(office))
        .filter(loss -> loss.incarnation() == logged.incarnation())
        .filter(loss -> loss.survivingSequence() == logged.sequence())
        .findFirst();
  }

  private static void requireShort(String what, String text) {
    if (text.length() > MAX_TEXT_CHARACTERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, what + " has at most " + MAX_TEXT_CHARACTERS + " characters.");
    }
  }
}
