package nearjoin.server.node.office;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.Positions;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeCalls.CheckIn;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.DuplicateGuard;
import nearjoin.server.node.membership.KnownLosses;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.voter.PositionReport;
import nearjoin.server.node.voter.VoterLifecycle;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an office from writing on top of a history that has lost records, or as a duplicate.
 *
 * <p>After a start, the office checks its store against its position in the run log. An office that
 * is cut off must go on working, so after a while it takes writes unchecked, unless its disk is new
 * to the cluster. That is safe: the running hash still shows the loss to the next check or cutoff.
 */
public final class WriteGate implements AutoCloseable {
  /** An office that the voters have forgotten gets no call from them, so it must ask. */
  private static final Duration LONGEST_SILENCE = Duration.ofHours(6);

  private final NodeContext context;
  private final RecordStore store;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final DuplicateGuard duplicates;
  private final CredentialCopy credentials;
  private final VoterLifecycle voterRole;
  private final KnownLosses losses;
  private final PendingCheck pending;
  private final ConfirmedWrites confirmed;
  private final ConfirmingLog confirmer;
  private final BackgroundTask checkingIn;
  private final CountDownLatch unchecked = new CountDownLatch(1);
  private final boolean knownDisk;
  private final long startNanos = System.nanoTime();
  private volatile @Nullable NearjoinException refusal;
  private volatile @Nullable Position lastLogged;
  private volatile Instant lastContact;
  private volatile boolean dismissed;
  private volatile boolean stray;
  private volatile boolean checkedAsVoter;
  private volatile long checkedRosterVersion;

  public WriteGate(
      NodeContext context,
      RecordStore store,
      KnownRoster roster,
      AnyVoter voters,
      DuplicateGuard duplicates,
      CredentialCopy credentials,
      VoterLifecycle voterRole,
      ConfirmingLog confirmer,
      boolean knownDisk) {
    this.voterRole = voterRole;
    this.credentials = credentials;
    lastContact = context.clock().instant();
    this.duplicates = duplicates;
    this.context = context;
    this.store = store;
    this.roster = roster;
    this.voters = voters;
    pending = new PendingCheck(context);
    // An empty disk may have been sent the roster before any check.
    this.knownDisk = knownDisk && (store.position().sequence() > 0 || !pending.exists());
    if (!knownDisk) {
      pending.note(null);
    }
    this.confirmer = confirmer;
    Position start = store.position();
    confirmed =
        new ConfirmedWrites(
            context,
            start,
            it -> lossAgainst(Positions.inIncarnation(it, start.incarnation())) == null);
    losses = new KnownLosses(context, voters);
    checkingIn =
        new BackgroundTask(context.office() + " checks in", context.timing(), this::checkInOnce);
    roster.onChange(this::checkInIfDue);
    checkingIn.start();
  }

  public void requireOpen() throws InterruptedException {
    Duration wait = knownDisk ? graceLeft() : context.timing().patience();
    var _ = unchecked.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    duplicates.awaitFirstTry(graceLeft());
    duplicates.awaitCheckOfMove(context.timing().briefPatience().dividedBy(10));
    Optional<NearjoinException> obstacle = obstacle();
    if (obstacle.isPresent()) {
      reconsider();
      throw new NearjoinException(
          obstacle.get().code(), String.valueOf(obstacle.get().getMessage()));
    }
    if (!checked()) {
      noteUnconfirmed();
    }
  }

  /** The history is about to go on without the voters: with writes, or a new incarnation. */
  void noteUnconfirmed() {
    confirmed.save(store.position());
  }

  /** The last write that is known to be no substitute for one that was lost up to a position. */
  Position lastConfirmed(Position lacking) {
    Position last = confirmer.limit(confirmed.last());
    // A store that has reached the number and still lacks the write has diverged, who knows where.
    boolean diverged =
        last.incarnation() == lacking.incarnation() && !Positions.precedes(last, lacking);
    return diverged ? Positions.START : last;
  }

  public @Nullable Position confirmedIfBehind() {
    return confirmed.lastIfBehind();
  }

  public Optional<NearjoinException> obstacle() {
    if (duplicates.refusal().isPresent()) {
      return duplicates.refusal();
    } else if (checked() && !duplicates.hasTried() && !graceLeft().isPositive()) {
      // It is not cut off, and an observer takes long to give up on a silent address.
      return Optional.of(
          new NearjoinException(
              ErrorCode.NOT_READY, context.office() + " has not yet been reached at its address."));
    } else if (refusal == null && !checked() && (!knownDisk || graceLeft().isPositive())) {
      return Optional.of(
          new NearjoinException(
              ErrorCode.NOT_READY,
              context.office() + " has not yet checked its records against the run log."));
    }
    return roster.excludesThisOffice()
        ? Optional.of(roster.outsider())
        : Optional.ofNullable(refusal).or(duplicates::doubt).or(voterRole::oldDisks);
  }

  /** Whether this process may still speak for its office. It waits only so long to find out. */
  boolean isStillOpen(Duration wait) throws InterruptedException {
    duplicates.checkAgainIfDue(wait);
    return obstacle().isEmpty();
  }

  /** This office's position in the run log, as far as it knows. */
  @Nullable Position logged() {
    return lastLogged;
  }

  /** A position that was logged before them would make the run log ignore the losses. */
  boolean mayOweLosses() {
    return losses.explain(lastLogged, store.position());
  }

  void noteLogged(Position position) {
    confirmed.confirm(position);
    lastLogged = position;
    lastContact = context.clock().instant();
  }

  /** Whether a voter has come to say that this office is retired, so that nobody need be warned. */
  void noteDismissed(boolean isDismissed) {
    dismissed = isDismissed;
  }

  /**
   * A stray asks often, so that status names it for as long as it runs. While the cluster version
   * is behind, a new roster may come from a restored log, which lacks this node's release.
   */
  void checkInIfDue() {
    Instant now = context.clock().instant();
    Duration gap = stray ? context.timing().patience() : LONGEST_SILENCE;
    Roster known = roster.get();
    boolean hasNews =
        known.version() > checkedRosterVersion
            && (roster.excludesThisOffice() || known.clusterVersion() < Release.THIS.version());
    // Its own log may have gone back together with its records.
    boolean hasLeftVoters = checkedAsVoter && !known.hasVoter(context.office());
    if (hasNews || hasLeftVoters || Duration.between(lastContact, now).abs().compareTo(gap) > 0) {
      checkingIn.wake();
    }
  }

  void checkInSoon() {
    checkingIn.wake();
  }

  boolean hasRefused() {
    return refusal != null;
  }

  /** Closes the gate, and throws, unless the store's history passes through the positions. */
  void requireHistory(@Nullable Position logged, @Nullable Position displaced) {
    Position lacking = latestLacking(logged, displaced);
    NearjoinException loss = lossAgainst(lacking);
    if (loss == null && losses.explain(logged, store.position())) {
      checkingIn.wake();
      throw new NearjoinException(
          ErrorCode.NOT_READY, context.office() + " has yet to log its accepted losses again.");
    } else if (loss == null) {
      reconsider();
    } else {
      noteLoss(lacking);
      refusal = loss;
      // The office may know more than the run log does.
      checkingIn.wake();
      throw loss;
    }
  }

  /** Has a closed gate look again, in the background: an operator may have acted meanwhile. */
  private void reconsider() {
    if (refusal != null || roster.excludesThisOffice()) {
      checkingIn.wake();
    }
  }

  /** Only a check-in opens the gate, since a deposed leader may name a position that is old. */
  void checkIn() throws InterruptedException {
    Long written = dismissed ? null : store.position().sequence();
    boolean asVoter = roster.get().hasVoter(context.office());
    NodeCalls.Hello hello = roster.hello(written);
    CheckIn answer = voters.askEachOnce(NodeCalls.CHECK_IN, hello);
    Position now = store.position();
    if (answer.member() && losses.explain(answer.logged(), now)) {
      losses.logAgain(now);
      answer = voters.askEachOnce(NodeCalls.CHECK_IN, hello);
    }
    roster.adoptConfirmed(answer.news(), hello.rosterVersion());
    checkedRosterVersion = roster.get().version();
    checkedAsVoter = asVoter;
    if (answer.member()) {
      credentials.compareConfirmed(answer.credentials());
    }
    Position logged = answer.logged();
    Position lacking = answer.member() ? latestLacking(logged, answer.displaced()) : null;
    NearjoinException found = answer.member() ? lossAgainst(lacking) : roster.outsider();
    if (found == null) {
      pending.passed();
      confirmer.passed(answer, confirmed.last());
      confirmed.confirm(now);
    } else if (answer.member()) {
      confirmer.refused(answer);
      noteLoss(lacking);
    }
    refusal = found;
    stray = !answer.member() && answer.leavesUnread(written);
    lastContact = context.clock().instant();
    lastLogged = logged;
    unchecked.countDown();
    if (refusal == null && !roster.isSaved()) {
      roster.save();
    }
    if (refusal == null) {
      losses.learn(logged);
    } else if (lacking != null && !lacking.equals(logged) && !lacking.equals(answer.displaced())) {
      lodge(lacking, logged);
    }
  }

  /** A loss that was found earlier stands, although the run log has gone back to before it. */
  @Nullable Position latestLacking(@Nullable Position logged, @Nullable Position displaced) {
    Optional<Position> forgotten =
        pending.lacking().filter(it -> logged == null || Positions.precedes(logged, it));
    return Stream.of(Optional.ofNullable(displaced), Optional.ofNullable(logged), forgotten)
        .flatMap(Optional::stream)
        .filter(position -> lossAgainst(position) != null)
        .max(Positions.ORDER)
        .orElse(null);
  }

  /** Null if the store's history passes through the position. */
  @Nullable NearjoinException lossAgainst(@Nullable Position logged) {
    if (logged == null) {
      return null;
    }
    try {
      store.requireHistory(logged);
      return null;
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.RECORDS_LOST) {
        return e;
      } else if (e.code() == ErrorCode.STATE_LOST && confirmer.mayHaveReused(logged)) {
        return new NearjoinException(
            ErrorCode.RECORDS_LOST,
            ("The records of %s ended before write %d when the voters started empty."
                    + " Restore them from a backup, or accept the loss.")
                .formatted(context.office(), logged.sequence()));
      } else if (e.code() == ErrorCode.STATE_LOST) {
        // The voters have gone back. They let the store compact only at a later position, which it
        // passed this check for.
        return null;
      }
      throw e;
    }
  }

  @Override
  public void close() {
    checkingIn.close();
  }

  private void noteLoss(@Nullable Position lacking) {
    pending.note(lacking);
    confirmed.saveWithLoss(store.position());
  }

  private boolean checkInOnce() throws InterruptedException {
    if (!checked() && refusal == null) {
      pending.lacking().ifPresent(position -> refusal = lossAgainst(position));
    }
    checkIn();
    return true;
  }

  /** Puts a position that the store lacks back into the run log, which outlasts this disk. */
  private void lodge(Position position, @Nullable Position logged) throws InterruptedException {
    if (logged != null && logged.incarnation() != position.incarnation()) {
      // Only an accepted loss takes the log into another incarnation.
      return;
    }
    PositionReport report =
        new PositionReport(position, Entry.ReportPositions.tag(logged), roster.get().version());
    var _ = voters.askEachOnce(voter -> report.sendTo(voter, context));
  }

  private boolean checked() {
    return unchecked.getCount() == 0;
  }

  private Duration graceLeft() {
    return context.timing().patience().minusNanos(System.nanoTime() - startNanos);
  }
}
