package nearjoin.join.signatures.office;

import java.util.Optional;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import nearjoin.common.concurrent.ComputePool;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.OfficeStatement;
import nearjoin.join.signatures.plan.MovedWords;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.PlanCache;
import org.jspecify.annotations.Nullable;

/**
 * Guards an office's state: many may read it, or one may change it. A reader that meets damage
 * gives up the part that it needed, so that the next preparation makes it again.
 */
final class GuardedState {
  private final ManifestFolder files;
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock(true);
  private volatile @Nullable OfficeState state;
  private @Nullable Plan plan;

  /** The state as a preparation left it. */
  record Prepared(OfficeState state, Plan plan) {}

  interface Reading<S, T> {
    T from(S state) throws InterruptedException;
  }

  GuardedState(ManifestFolder files) {
    this.files = files;
  }

  OfficeStatement prepare(Preparation work, ComputePool cores) throws InterruptedException {
    lock.writeLock().lockInterruptibly();
    try {
      OfficeState old = stored();
      return cores.compute(
          () -> {
            try {
              return advance(work, old);
            } catch (NearjoinException e) {
              if (e.code() != ErrorCode.DAMAGED || old == null) {
                throw e;
              }
              return advance(work, null);
            }
          });
    } finally {
      lock.writeLock().unlock();
    }
  }

  /**
   * Throws {@code STATE_LOST} if the office must prepare first.
   *
   * @param cell whose chain to give up if the reading throws {@code DAMAGED}
   */
  <T> T read(int cell, PlanCache plans, Reading<Prepared, T> reading) throws InterruptedException {
    load(plans);
    lock.readLock().lockInterruptibly();
    NearjoinException damage;
    try {
      if (state == null || plan == null) {
        throw notPrepared();
      }
      return reading.from(new Prepared(state, plan));
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      damage = e;
    } finally {
      lock.readLock().unlock();
    }
    dropChain(cell);
    throw new NearjoinException(
        ErrorCode.STATE_LOST, damage.getMessage() + " Its signatures are made again.", damage);
  }

  /** Empty unless the office still has the order with this digest. */
  Optional<MovedWords> order(long digest) throws InterruptedException {
    if (digest == MovedWords.NONE.digest()) {
      return Optional.of(MovedWords.NONE);
    }
    lock.readLock().lockInterruptibly();
    try {
      return Optional.ofNullable(stored()).flatMap(it -> it.orders().withDigest(digest));
    } finally {
      lock.readLock().unlock();
    }
  }

  /** For a reading that gives nothing up. Throws {@code STATE_LOST} under any other plan. */
  <T> T readUnder(long planDigest, Reading<OfficeState, T> reading) throws InterruptedException {
    lock.readLock().lockInterruptibly();
    try {
      OfficeState found = stored();
      if (found == null || found.planDigest() != planDigest) {
        throw notPrepared();
      }
      return reading.from(found);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** It waits for no preparation, which may delete the files of this state at any time. */
  Optional<OfficeState> latest() {
    return Optional.ofNullable(stored());
  }

  void clear() throws InterruptedException {
    lock.writeLock().lockInterruptibly();
    try {
      state = null;
      plan = null;
      files.clear();
    } finally {
      lock.writeLock().unlock();
    }
  }

  static NearjoinException notPrepared() {
    return new NearjoinException(ErrorCode.STATE_LOST, "It must make its signatures again.");
  }

  private OfficeStatement advance(Preparation work, @Nullable OfficeState old) {
    // Each try that failed, as on a full disk, may have left files of an index of its own.
    Optional.ofNullable(old)
        .map(OfficeState::index)
        .orElse(WordIndex.Saved.EMPTY)
        .deleteOtherFiles(files.path());
    OfficeState next = work.from(old);
    OfficeStatement statement = next.statement(work.request().known(), files);
    // Damage must show here, where it begins a new lineage, and not only to readers.
    next.lineage().aliases().blobs().forEach(files::get);
    if (!next.equals(old)) {
      next.commit(files);
    }
    state = next;
    plan = work.plan();
    return statement;
  }

  /**
   * After a restart the office answers from its files, without waiting for a leader. Under a rule
   * by roles it prepares first, since only that brings its map.
   */
  private void load(PlanCache plans) throws InterruptedException {
    lock.readLock().lockInterruptibly();
    boolean loaded = plan != null;
    lock.readLock().unlock();
    if (loaded) {
      return;
    }
    lock.writeLock().lockInterruptibly();
    try {
      OfficeState found = stored();
      if (found != null && plan == null) {
        state = found;
        plan =
            plans.held(found.planDigest()).filter(it -> !it.settings().readsRoles()).orElse(null);
      }
    } catch (NearjoinException e) {
      throw e.code() == ErrorCode.DAMAGED ? notPrepared() : e;
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void dropChain(int cell) throws InterruptedException {
    lock.writeLock().lockInterruptibly();
    try {
      OfficeState before = state;
      state = before == null ? null : before.withoutChain(cell);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private @Nullable OfficeState stored() {
    OfficeState known = state;
    return known != null ? known : OfficeState.stored(files).orElse(null);
  }
}
