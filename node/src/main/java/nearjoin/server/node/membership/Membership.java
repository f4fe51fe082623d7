package nearjoin.server.node.membership;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.AcceptedLoss;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.witness.Departure;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.OfficeName;
import nearjoin.net.transport.Address;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.server.node.context.NodeCalls;

/** An operator's changes to who belongs. Each can be repeated after a failure at any step. */
public final class Membership {
  private static final int MAX_TEXT_CHARACTERS = 1000;
  private static final String OF_UNKNOWN_SIZE =
      "Its size is unknown, since the voters have forgotten an earlier loss here. ";

  private final VoterContext context;
  private final RosterDelivery delivery;

  public Membership(VoterContext context, RosterDelivery delivery) {
    this.delivery = delivery;
    this.context = context;
  }

  public void put(Member member) throws InterruptedException {
    OfficeName.check(member.office());
    Address.parse(member.address());
    Optional.ofNullable(member.site()).ifPresent(OfficeName::checkSite);
    requireShort("An API's address", member.api());
    Roster roster = context.log().readConfirmed(LogState::roster);
    Member before = roster.members().get(member.office());
    boolean moved = before != null && !before.address().equals(member.address());
    if (moved && roster.hasVoter(member.office()) && roster.hasOneVoter()) {
      throw Roster.cannotMove(member.office());
    }
    if (before == null && context.log().read(state -> returnsDuringUpgrade(member, state))) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          member.office()
              + " has been a member before, and can join again once every node is upgraded.");
    }
    context.log().submit(new Entry.PutMember(member, context.clock().millis()));
    if (context
        .log()
        .read(it -> it.members().unheardJoins(it.roster()))
        .contains(member.office())) {
      delivery.tellAny(roster.officesWithoutVote());
    }
    // An owner may be calling the old address just now, in a run that is past its cutoffs.
    delivery.tell(
        moved ? context.log().read(LogState::roster).members().keySet() : List.of(member.office()));
    if (before == null && !member.hub()) {
      // The other offices must know of it, should the voters be lost; see FormerRosters.
      delivery.tellLater(context.log().read(LogState::roster).offices());
    }
  }

  /** Before cluster version 4, runs that are open would complete without its records. */
  private static boolean returnsDuringUpgrade(Member member, LogState state) {
    return state.roster().clusterVersion() < Release.FOURTH_VERSION
        && (state.position(member.office()).isPresent()
            || state.members().retiredAtMillis().containsKey(member.office()));
  }

  /** See {@link nearjoin.cluster.log.MemberNotes#unheardJoins}. */
  public static String whyUnheard(String office) {
    return office
        + " takes no writes until an older office that does not vote has heard of its joining. Start one, or give `nearjoin office confirm` the list of all offices.";
  }

  /**
   * Every member is told now, and not at its next cutoff, so that it stops answering the office.
   * Returns whether the office itself was told.
   */
  public boolean retire(String office) throws InterruptedException {
    Departure.prepare(office, context.transport(), context.timing(), context.log());
    context.log().submit(new Entry.Retire(office, context.clock().millis()));
    Set<String> offices = new TreeSet<>(context.log().read(LogState::roster).members().keySet());
    offices.add(office);
    return !delivery.tell(offices).contains(office);
  }

  /** Returns the {@link Roster#disputed} offices. */
  public List<String> confirm(Collection<String> offices) throws InterruptedException {
    offices.forEach(OfficeName::check);
    context.log().submit(new Entry.ConfirmOffices(new TreeSet<>(offices)));
    return context.log().read(LogState::roster).disputed();
  }

  /** Returns the members that could not be told. */
  public Set<String> revoke(List<String> entries) throws InterruptedException {
    for (String entry : entries) {
      context.log().submit(new Entry.Revoke(entry));
    }
    delivery.tell(delivery.notTold());
    return delivery.notTold();
  }

  /**
   * Tells those of the members that lack an urgent change. Returns those that could not be told.
   */
  public Set<String> deliver(Collection<String> members) throws InterruptedException {
    return delivery.tell(members.stream().filter(delivery.notTold()::contains).toList());
  }

  /** The office begins its new incarnation first, and takes no write until that is logged. */
  public AcceptedLoss acceptLoss(String office, String reason) throws InterruptedException {
    requireShort("A reason", reason);
    context.log().readConfirmed(LogState::roster).requireOffice(office);
    List<Position> latestFirst =
        knownPositions(office).stream().map(BranchPosition::position).toList();
    NearjoinException noLoss =
        new NearjoinException(
            ErrorCode.BAD_INPUT,
            "The voters know of no write at " + office + ", so no loss is known.");
    for (Position logged : latestFirst) {
      try {
        return giveUpOn(office, logged, reason);
      } catch (NearjoinException e) {
        if (e.code() != ErrorCode.BAD_INPUT) {
          throw e;
        }
        noLoss = e;
      }
    }
    Optional<AcceptedLoss> repeated =
        latestFirst.stream().findFirst().flatMap(logged -> acceptedJustNow(office, logged, reason));
    if (repeated.isEmpty()) {
      throw noLoss;
    }
    return repeated.get();
  }

  /** Before its first cutoff, only its witnesses know that the office has written. */
  private List<BranchPosition> knownPositions(String office) throws InterruptedException {
    List<BranchPosition> logged = context.log().read(state -> state.histories().mustPass(office));
    if (!logged.isEmpty()) {
      return logged;
    }
    List<BranchPosition> witnessed =
        Inquiry.positionsOf(Set.of(office), context.transport(), context.timing(), context.log())
            .getOrDefault(office, List.of());
    // A witness leaves out a position that the office has had logged meanwhile.
    return witnessed.isEmpty()
        ? context.log().readConfirmed(state -> state.histories().mustPass(office))
        : witnessed;
  }

  private AcceptedLoss giveUpOn(String office, Position logged, String reason)
      throws InterruptedException {
    ClientCall.requireCurrentWanted(context.log());
    NodeCalls.GiveUp request =
        context
            .log()
            .read(
                state ->
                    new NodeCalls.GiveUp(
                        logged,
                        state.histories().branches(office).all(),
                        passedEarlier(state, office)));
    NodeCalls.Remainder left =
        NodeCalls.GIVE_UP_ON.ask(context.transport(), office, request, context.timing().patience());
    // A disk of an earlier incarnation may have writes that an earlier loss gave up.
    long survived =
        AcceptedLoss.lastSurviving(context.log().read(LogState::losses), office, left.surviving());
    // An incarnation that the log does not know began with a loss that nobody remembers.
    boolean wasForgotten = left.surviving().incarnation() > left.lacking().incarnation();
    AcceptedLoss loss =
        new AcceptedLoss(
            office,
            left.position().incarnation(),
            left.lacking().sequence(),
            survived,
            wasForgotten ? OF_UNKNOWN_SIZE + reason : reason,
            context.clock().millis());
    context
        .log()
        .submit(new Entry.AcceptLoss(loss, new BranchPosition(left.position(), left.branch())));
    delivery.tell(List.of(office));
    return loss;
  }

  /**
   * A position that a restore displaced, or that forgotten witnesses hold, may be of a history that
   * passed none of the logged ones.
   */
  private static List<Position> passedEarlier(LogState state, String office) {
    if (state.histories().displaced(office).isPresent()
        || state.roster().lineage().recalledAt() > 0) {
      return List.of();
    }
    return Stream.concat(
            state.runs().kept().stream()
                .flatMap(run -> Stream.ofNullable(run.cutoffs().get(office))),
            state.position(office).stream())
        .toList();
  }

  private Optional<AcceptedLoss> acceptedJustNow(String office, Position logged, String reason) {
    return context.log().read(LogState::losses).stream()
        .filter(loss -> loss.office().equals(office))
        .filter(loss -> loss.incarnation() == logged.incarnation())
        .filter(
            loss -> loss.survivingSequence() == logged.sequence() || loss.reason().endsWith(reason))
        .findFirst();
  }

  private static void requireShort(String what, String text) {
    if (text.length() > MAX_TEXT_CHARACTERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT, what + " has at most " + MAX_TEXT_CHARACTERS + " characters.");
    }
  }
}
