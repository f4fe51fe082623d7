package nearjoin.server.node;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.NodeCalls.CheckIn;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an office from writing on top of a history that has lost records, or as a duplicate.
 *
 * <p>After a start, the office checks its store against its position in the run log. An office that
 * is cut off must go on working, so after a while it takes writes unchecked, unless its disk is new
 * to the cluster. That is safe: the running hash still shows the loss to the next check or cutoff.
 */
final class WriteGate implements AutoCloseable {
  private final NodeContext context;
  private final RecordStore store;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final DuplicateGuard duplicates;
  private final BackgroundTask checkingIn;
  private final CountDownLatch unchecked = new CountDownLatch(1);
  private final boolean knownDisk;
  private final long startNanos = System.nanoTime();
  private volatile @Nullable NearjoinException refusal;
  private volatile @Nullable Position lastLogged;

  WriteGate(
      NodeContext context,
      RecordStore store,
      KnownRoster roster,
      AnyVoter voters,
      DuplicateGuard duplicates,
      boolean knownDisk) {
    this.duplicates = duplicates;
    this.context = context;
    this.store = store;
    this.roster = roster;
    this.voters = voters;
    this.knownDisk = knownDisk;
    checkingIn =
        new BackgroundTask(context.office() + " checks in", context.timing(), this::checkInOnce);
    checkingIn.start();
  }

  void requireOpen() throws InterruptedException {
    Duration wait = knownDisk ? graceLeft() : context.timing().patience();
    var _ = unchecked.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    duplicates.awaitFirstTry(graceLeft());
    Optional<NearjoinException> obstacle = obstacle();
    if (obstacle.isPresent()) {
      reconsider();
      throw new NearjoinException(
          obstacle.get().code(), String.valueOf(obstacle.get().getMessage()));
    }
  }

  Optional<NearjoinException> obstacle() {
    if (duplicates.refusal().isPresent()) {
      return duplicates.refusal();
    } else if (refusal == null && !checked() && (!knownDisk || graceLeft().isPositive())) {
      return Optional.of(
          new NearjoinException(
              ErrorCode.NOT_READY,
              context.office() + " has not yet checked its records against the run log."));
    }
    return Optional.ofNullable(refusal).or(duplicates::doubt);
  }

  /** This office's position in the run log, as far as it knows. */
  @Nullable Position logged() {
    return lastLogged;
  }

  void noteLogged(Position position) {
    lastLogged = position;
  }

  boolean hasRefused() {
    return refusal != null;
  }

  /** Closes the gate, and throws, unless the store's history passes through the position. */
  void requireHistory(@Nullable Position logged) {
    NearjoinException loss = lossAgainst(logged);
    if (loss == null) {
      reconsider();
    } else {
      refusal = loss;
      throw loss;
    }
  }

  /** Has a closed gate look again, in the background: an operator may have acted meanwhile. */
  private void reconsider() {
    if (refusal != null) {
      checkingIn.wake();
    }
  }

  /** Only a check-in opens the gate, since a deposed leader may name a position that is old. */
  void checkIn() throws InterruptedException {
    CheckIn answer = voters.askEachOnce(NodeCalls.CHECK_IN, roster.hello());
    roster.adopt(answer.news());
    refusal = answer.member() ? lossAgainst(answer.logged()) : outsider();
    lastLogged = answer.logged();
    unchecked.countDown();
    if (refusal == null && !roster.isSaved()) {
      roster.save();
    }
  }

  /** Null if the store's history passes through the position. */
  @Nullable NearjoinException lossAgainst(@Nullable Position logged) {
    try {
      if (logged != null) {
        store.requireHistory(logged);
      }
      return null;
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.RECORDS_LOST) {
        return e;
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

  private NearjoinException outsider() {
    return new NearjoinException(
        ErrorCode.NOT_ALLOWED,
        context.office() + " is not a member, so no run would see its records. Join it first.");
  }

  private boolean checkInOnce() throws InterruptedException {
    checkIn();
    return true;
  }

  private boolean checked() {
    return unchecked.getCount() == 0;
  }

  private Duration graceLeft() {
    return context.timing().patience().minusNanos(System.nanoTime() - startNanos);
  }
}
