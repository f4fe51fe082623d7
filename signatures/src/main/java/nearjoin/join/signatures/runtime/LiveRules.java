package nearjoin.join.signatures.runtime;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.concurrent.Parallel;

/** The rules that a node works on, which share its heap. No answer rests on how many it counts. */
public final class LiveRules {
  private final AtomicLong slots = new AtomicLong();
  private final ReentrantLock preparing = new ReentrantLock(true);
  private final ReentrantLock joining = new ReentrantLock(true);

  /** At least 1. */
  public int count() {
    return Math.max(1, Long.bitCount(slots.get()));
  }

  /** Takes a bit for each slot. */
  public void set(long liveSlots) {
    slots.set(liveSlots);
  }

  void noteLive(int slot) {
    slots.updateAndGet(known -> known | 1L << slot);
  }

  /** Preparing batches plans with a fixed share of the heap, so rules take turns. */
  public <T> T prepareInTurn(Parallel.Single<T> work) throws InterruptedException {
    return inTurn(preparing, work);
  }

  /** So do cells, with the room in which they decode batches, join them and encode findings. */
  public <T> T joinInTurn(Parallel.Single<T> work) throws InterruptedException {
    return inTurn(joining, work);
  }

  boolean isJoining() {
    return joining.isLocked();
  }

  private static <T> T inTurn(ReentrantLock turn, Parallel.Single<T> work)
      throws InterruptedException {
    turn.lockInterruptibly();
    try {
      return work.run();
    } finally {
      turn.unlock();
    }
  }
}
