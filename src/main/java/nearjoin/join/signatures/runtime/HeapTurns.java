package nearjoin.join.signatures.runtime;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.common.concurrent.Parallel;

/** Preparing batches and joining a cell each plan with a share of the heap, so rules take turns. */
public record HeapTurns(Lock preparing, Lock joining) {
  public HeapTurns() {
    this(new ReentrantLock(true), new ReentrantLock(true));
  }

  public static <T> T take(Lock turn, Parallel.Single<T> work) throws InterruptedException {
    turn.lockInterruptibly();
    try {
      return work.run();
    } finally {
      turn.unlock();
    }
  }
}
