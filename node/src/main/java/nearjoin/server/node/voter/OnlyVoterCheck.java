package nearjoin.server.node.voter;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Address;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.NetworkCards;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an only voter's log from being served anywhere but where it was founded. Such a voter is
 * its own quorum, so no other could stop a former machine that goes on with a copy of the log.
 *
 * <p>The log's folder notes the machine, by its network cards with commas between them. That is
 * left out where no office could take a copy for the voter: on loopback, or in a cluster of one.
 */
final class OnlyVoterCheck {
  private static final FileFormat FORMAT = new FileFormat("voter's machine", 1);

  private final NodeContext context;
  private final KnownRoster roster;
  private final NetworkCards cards;
  private final SealedFile note;

  /** The members that have said, since the start, that they know of no later founding. */
  private final Set<String> vouching = ConcurrentHashMap.newKeySet();

  /** A member's roster from a later founding. It outlasts that member's silence. */
  private volatile @Nullable Roster succeededIn;

  private volatile boolean trusted;

  /** Whether most members have answered since the start, or an operator has done without them. */
  private volatile boolean vouchedFor;

  OnlyVoterCheck(NodeContext context, KnownRoster roster, NetworkCards cards) {
    this.context = context;
    this.roster = roster;
    this.cards = cards;
    note = new SealedFile(Disk.REAL, context.runLogFolder().resolve("machine"), FORMAT);
  }

  /** Whether this node is the only voter. */
  boolean applies() {
    return roster.get().voters().equals(List.of(context.office()));
  }

  /** Why the log must not be served here. */
  Optional<String> whyBarred() {
    Optional<String> misplaced =
        applies() && note.exists() ? whyMoved().or(this::whyCopied) : Optional.empty();
    return whySucceeded().or(() -> misplaced).or(this::whyUnheard);
  }

  /** An operator begins the log just now, so it is no earlier founding's. */
  void noteFounding() {
    vouchedFor = true;
  }

  /** Ties a founded log to this machine, once the node has saved the address that it logs. */
  void noteFounded(Roster logged) {
    if (applies() && !note.exists() && logged.version() <= roster.get().version()) {
      noteMachine();
    }
  }

  /** The operator says that no other machine has the log, and no other office votes. */
  void trust() {
    Optional<String> moved = whyMoved();
    if (moved.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_ALLOWED, moved.get());
    }
    noteMachine();
    // A member that answers only later must still be able to stop it.
    trusted = succeededIn != null;
    vouchedFor = true;
  }

  /**
   * The whole machine may have gone back to before a founding with other voters, or at another
   * address. Any member may have missed that, so each is asked until it has answered. Its word
   * stops this voter and no more, since a member's key must not make voters.
   *
   * @return whether there is nothing more to ask
   */
  boolean askMembers() throws InterruptedException {
    Set<String> members = new TreeSet<>(roster.get().members().keySet());
    members.remove(context.office());
    members.removeAll(vouching);
    if (trusted || !applies()) {
      return true;
    }
    var _ =
        Parallel.askEachUntilQuiet(members, context.timing().election().dividedBy(5), this::ask);
    if (2 * (vouching.size() + 1) > roster.get().members().size()) {
      vouchedFor = true;
    }
    return vouching.containsAll(members);
  }

  /** An answer counts even if it comes after its round. */
  private boolean ask(String member) throws InterruptedException {
    Roster later = roster.askForNewer(member).roster();
    if (later != null && showsLaterFounding(later)) {
      succeededIn = later;
      return false;
    } else if (later != null && later.clusterVersion() >= Release.FOURTH_VERSION) {
      // Its own writes may have had other witnesses since.
      roster.former().add(later);
    }
    return vouching.add(member);
  }

  private Optional<String> whyUnheard() {
    return applies() && !vouchedFor && Files.exists(context.runLogFolder())
        ? Optional.of(
            "It is the only voter, and its disks may be old: most members have not answered since its start. Bring them back, or trust this voter.")
        : Optional.empty();
  }

  /** Until the machine is noted, this log itself may be the one with the new address. */
  private boolean showsLaterFounding(Roster later) {
    String self = context.office();
    return !later.voters().equals(List.of(self))
        || (note.exists()
            && !later.member(self).address().equals(roster.get().member(self).address()));
  }

  private String votersIn(Roster later) {
    return later.voters().equals(List.of(context.office()))
        ? context.office() + " at " + later.member(context.office()).address()
        : String.join(", ", later.voters());
  }

  /** Present while a member says that others have taken this only voter's place. */
  Optional<String> whySucceeded() {
    return Optional.ofNullable(succeededIn)
        .filter(later -> !trusted && later.version() > roster.get().version())
        .map(
            later ->
                ("Another office says that the voters are now %s, so the disks of %s may be old."
                        + " If so, stop it, and move its run-log folder away; if not, trust this voter.")
                    .formatted(votersIn(later), context.office()));
  }

  private Optional<String> whyMoved() {
    Member logged = roster.get().member(context.office());
    return roster
        .edits()
        .editOf(logged)
        .filter(edit -> !edit.address().equals(logged.address()))
        .map(
            edit ->
                "The founding file has a new address for it. Put %s back, and restart it. %s"
                    .formatted(logged.address(), Roster.cannotMove(context.office()).getMessage()));
  }

  private Optional<String> whyCopied() {
    Roster known = roster.get();
    if (known.members().size() == 1
        || Address.namesLoopback(Address.parse(known.member(context.office()).address()).host())
        || isOnNotedMachine()) {
      return Optional.empty();
    }
    return Optional.of(
        "Its run log is from a machine with other network cards. If only those are new, or that machine will never run again, trust this voter. "
            + Roster.cannotMove(context.office()).getMessage());
  }

  private boolean isOnNotedMachine() {
    try {
      String noted = new String(note.read(), StandardCharsets.UTF_8);
      return cards.wereOnce(noted.isEmpty() ? List.of() : List.of(noted.split(",")));
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      return false;
    }
  }

  private void noteMachine() {
    note.write(String.join(",", cards.inUse()).getBytes(StandardCharsets.UTF_8));
  }
}
