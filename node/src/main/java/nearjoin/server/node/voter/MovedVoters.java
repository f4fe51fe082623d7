package nearjoin.server.node.voter;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Address;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;

/**
 * Finds out where a voter is when the roster and the founding file differ, and logs its move. Any
 * voter does that for any other, since one on a new disk cannot tell which of the two is older. An
 * only voter does not move; see {@link OnlyVoterCheck}.
 */
record MovedVoters(NodeContext context, KnownRoster roster) {
  /** Returns whether no voter's address is left in question. */
  boolean look(Optional<RunLog> log) throws InterruptedException {
    Roster known = roster.get();
    if (known.hasOneVoter()) {
      return true;
    }
    List<Member> unproven =
        known.voters().stream().map(known::member).filter(roster.edits()::isUnproven).toList();
    for (Member voter : unproven) {
      probe(voter);
    }
    return log.isPresent() && logMoves(log.get()) && unproven.isEmpty();
  }

  /** Returns whether there were none. */
  private boolean logMoves(RunLog log) throws InterruptedException {
    Roster logged = log.read(LogState::roster);
    // The log may hold a later move, which ends an edit only once this node has adopted it.
    if (log.obstacle().isPresent() || logged.version() > roster.get().version()) {
      return false;
    }
    for (String office : logged.voters()) {
      Member before = logged.member(office);
      Optional<Member> edit = roster.edits().editOf(before).filter(it -> !it.equals(before));
      if (edit.isPresent() && isThere(edit.get()) && logged.equals(log.read(LogState::roster))) {
        log.submit(new Entry.PutMember(edit.get()));
      }
    }
    return logged.voters().stream()
        .map(logged::member)
        .allMatch(voter -> roster.edits().editOf(voter).orElse(voter).equals(voter));
  }

  private void probe(Member logged) throws InterruptedException {
    if (!logged.office().equals(context.office())) {
      whereItAnswers(logged.office())
          .ifPresent(found -> prove(logged, !found.equals(Address.parse(logged.address()))));
    }
  }

  private void prove(Member logged, boolean moved) {
    roster.edits().prove(logged, moved);
    roster.tellTransport();
  }

  private boolean isThere(Member edited) throws InterruptedException {
    return edited.office().equals(context.office())
        || whereItAnswers(edited.office()).equals(Optional.of(Address.parse(edited.address())));
  }

  /** The transport turns to an office's other address when one fails. */
  private Optional<Address> whereItAnswers(String office) throws InterruptedException {
    Optional<Address> called = context.peers().address(office);
    try {
      NodeCalls.HEALTH.ask(context.transport(), office, NOTHING, context.timing().briefPatience());
      return called.filter(_ -> called.equals(context.peers().address(office)));
    } catch (NearjoinException _) {
      return Optional.empty();
    }
  }
}
