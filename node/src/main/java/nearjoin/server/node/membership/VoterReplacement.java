package nearjoin.server.node.membership;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.ForwardedCalls;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.witness.Departure;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.Replacement;
import org.jspecify.annotations.Nullable;

/**
 * Hands a voter's role to another member, or adds two voters. It adds before it removes, so the log
 * and the results are never on fewer voters than before. After a failure it can be repeated, or
 * given up.
 */
public final class VoterReplacement {
  private static final int MOST_VOTERS = 5;

  private final VoterContext context;
  private final RosterDelivery delivery;
  private final Lock replacing = new ReentrantLock();

  private interface Change {
    Nothing make(Roster roster) throws InterruptedException;
  }

  public VoterReplacement(VoterContext context, RosterDelivery delivery) {
    this.delivery = delivery;
    this.context = context;
    NodeCalls.REPLACE_VOTER.serve(
        context.transport(),
        (asker, change) ->
            ForwardedCalls.serve(
                context.transport(),
                context.timing(),
                asker,
                change.ticket(),
                () -> inTurn(change.rosterVersion(), roster -> replace(change, roster))));
    NodeCalls.ADD_VOTERS.serve(
        context.transport(),
        (asker, change) ->
            ForwardedCalls.serve(
                context.transport(),
                context.timing(),
                asker,
                change.ticket(),
                () -> inTurn(change.rosterVersion(), roster -> addBoth(change.joining(), roster))));
  }

  public void add(List<String> joining, ForwardedCalls forwarded) throws InterruptedException {
    if (context.log().readConfirmed(LogState::roster).clusterVersion() < Release.THIRD_VERSION) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION, "This needs a later release on every node first.");
    }
    askLeader(
        NodeCalls.ADD_VOTERS,
        (version, ticket) -> new NodeCalls.Addition(joining, version, ticket),
        forwarded);
  }

  public void replace(String leaving, String joining, ForwardedCalls forwarded)
      throws InterruptedException {
    askLeader(
        NodeCalls.REPLACE_VOTER,
        (version, ticket) -> new Replacement(leaving, joining, version, ticket),
        forwarded);
  }

  private <Q> void askLeader(
      Call<Q, Nothing> call,
      BiFunction<Long, ForwardedCalls.@Nullable Ticket, Q> request,
      ForwardedCalls forwarded)
      throws InterruptedException {
    Retry.within(
        context.timing(),
        () -> {
          long rosterVersion = context.log().readConfirmed(LogState::roster).version();
          ClientCall.requireCurrentWanted(context.log());
          return forwarded.forward(
              ticket ->
                  call.ask(
                      context.transport(),
                      context.log().requireLeader(),
                      request.apply(rosterVersion, ticket),
                      context.timing().patience()));
        });
  }

  /** Two at once could each remove a voter by a list that the other has outdated. */
  private Nothing inTurn(@Nullable Long rosterVersion, Change change) throws InterruptedException {
    if (!replacing.tryLock()) {
      throw new NearjoinException(ErrorCode.NOT_READY, "A voter is being replaced already.");
    }
    try {
      return change.make(requireRoster(rosterVersion));
    } finally {
      replacing.unlock();
    }
  }

  private Roster requireRoster(@Nullable Long version) throws InterruptedException {
    context.log().append(new Entry.Barrier());
    ClientCall.requireCurrentWanted(context.log());
    Roster roster = context.log().read(LogState::roster);
    if (!Objects.equals(version, roster.version())) {
      // A request that was held up on its way must not undo a later replacement.
      throw new NearjoinException(ErrorCode.NOT_READY, "The members have changed meanwhile.");
    }
    return roster;
  }

  /** One at a time, and each catches up before the next counts toward the quorum. */
  private Nothing addBoth(List<String> joining, Roster roster) throws InterruptedException {
    joining.forEach(roster::member);
    Set<String> all = new TreeSet<>(roster.voters());
    all.addAll(joining);
    if (roster.hasOneVoter()) {
      throw Roster.cannotMove(roster.voters().getFirst());
    } else if (all.size() != MOST_VOTERS) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "That would make %d voters, and voters are added only to make %d. Now %s vote."
              .formatted(all.size(), MOST_VOTERS, String.join(", ", roster.voters())));
    }
    // Both must answer before either counts, or an absent second would leave four voters.
    for (String member : joining) {
      OfficeCalls.ROSTER.ask(context.transport(), member, roster, context.timing().patience());
    }
    for (String member :
        joining.stream().sorted(Comparator.comparing(it -> !roster.hasVoter(it))).toList()) {
      Roster now = context.log().read(LogState::roster);
      Set<String> voters = new TreeSet<>(now.voters());
      voters.add(member);
      add(member, now, voters);
    }
    return NOTHING;
  }

  private Nothing replace(Replacement change, Roster roster) throws InterruptedException {
    if (!isStillToDo(change, roster)) {
      return NOTHING;
    }
    Set<String> staying = new TreeSet<>(roster.voters());
    staying.add(change.joining());
    staying.remove(change.leaving());
    if (!givesUp(change, roster, staying)) {
      add(change.joining(), roster, staying);
    }
    if (change.leaving().equals(context.self())) {
      handOver(change.joining(), staying);
      throw new NearjoinException(
          ErrorCode.NOT_LEADER, context.self() + " has handed over the lead.");
    }
    staying.retainAll(context.log().voters());
    context.log().setVoters(staying);
    Departure.prepare(change.leaving(), context.transport(), context.timing(), context.log());
    context.log().append(new Entry.SetVoter(change.leaving(), false));
    if (!delivery.tell(List.of(change.leaving())).isEmpty()) {
      suspend(change.leaving());
    }
    return NOTHING;
  }

  /** As a mere member, a lost voter could become the others' spare witness. */
  private void suspend(String absent) throws InterruptedException {
    Roster roster = context.log().read(LogState::roster);
    if (roster.clusterVersion() >= Release.FOURTH_VERSION) {
      Set<String> suspended = new TreeSet<>(roster.suspended());
      suspended.add(absent);
      context.log().append(new Entry.SuspendWitnesses(suspended));
    }
  }

  /**
   * Whether the change only takes back a half-done one. That must not wait for the voter that
   * stays, whose loss is the usual reason for a replacement.
   */
  private boolean givesUp(Replacement change, Roster roster, Set<String> staying)
      throws InterruptedException {
    if (!roster.hasVoter(change.joining())) {
      return false;
    }
    boolean allStay = context.log().voters().containsAll(staying);
    boolean hasNoCopy = !context.log().voters().contains(change.leaving());
    Optional<String> newcomer = context.log().read(state -> state.members().newcomer());
    if (newcomer.isPresent()) {
      return newcomer.get().equals(change.leaving()) && (allStay || hasNoCopy);
    }
    // Cluster version 1 does not note who came last. Nothing is lost with a voter that has no copy.
    return allStay && hasNoCopy;
  }

  private void add(String joining, Roster roster, Set<String> staying) throws InterruptedException {
    // The joining office must answer before the log counts on it.
    OfficeCalls.ROSTER.ask(context.transport(), joining, roster, context.timing().patience());
    context.log().append(new Entry.SetVoter(joining, true));
    delivery.tell(List.of(joining));
    // After a half-done replacement, the one whom the log lacks need not be the one named now.
    for (String voter : staying) {
      Set<String> counted = new TreeSet<>(context.log().voters());
      if (counted.add(voter)) {
        context.log().setVoters(counted);
      }
    }
    Retry.within(
        context.timing(),
        () -> {
          Optional<String> why = whyBehind(joining);
          if (why.isPresent()) {
            throw new NearjoinException(
                ErrorCode.NOT_READY,
                "%s has not caught up as a voter yet. %s Repeat the command to go on."
                    .formatted(joining, why.get()));
          }
          return NOTHING;
        });
  }

  /** A voter that has caught up may still fail to take the lead, so each gets a turn. */
  private void handOver(String joining, Set<String> staying) throws InterruptedException {
    for (String voter : Stream.concat(Stream.of(joining), staying.stream()).distinct().toList()) {
      if (context.log().leads() && whyBehind(voter).isEmpty()) {
        try {
          context.log().handOverTo(voter);
          return;
        } catch (NearjoinException e) {
          if (e.code() != ErrorCode.NOT_LEADER) {
            throw e;
          }
        }
      }
    }
    throw new NearjoinException(
        ErrorCode.NOT_LEADER, "No other voter has taken the lead from " + context.self() + " yet.");
  }

  /** An office's other problems, such as a failing source, do not keep it from voting. */
  private Optional<String> whyBehind(String voter) throws InterruptedException {
    NodeCalls.Health health;
    try {
      health =
          NodeCalls.HEALTH.ask(context.transport(), voter, NOTHING, context.timing().patience());
    } catch (NearjoinException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
    NodeCalls.Overview overview = health.overview();
    return overview != null && overview.caughtUp()
        ? Optional.empty()
        : Optional.of(Objects.requireNonNullElse(health.problem(), ""));
  }

  private boolean isStillToDo(Replacement change, Roster roster) {
    boolean leaves = roster.member(change.leaving()).voter();
    boolean joined = roster.member(change.joining()).voter();
    // Clusters have an odd number of voters, except in the middle of a replacement.
    boolean halfDone =
        roster.voters().size() % 2 == 0 && !change.leaving().equals(change.joining());
    if (!leaves && !joined) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, change.leaving() + " is not a voter.");
    } else if (leaves && !joined && roster.hasOneVoter()) {
      throw Roster.cannotMove(change.leaving());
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
}
