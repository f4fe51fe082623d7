package nearjoin.join.signatures.slices.hub;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.runtime.Nonce;

/**
 * Lets one head at a time use a slice, by a ticket. Any threads may work under it, and one at a
 * time may change it.
 */
final class HeadFence {
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition ended = lock.newCondition();
  private final Set<Thread> working = new HashSet<>();
  private volatile long ticket;

  static NearjoinException voidTicket() {
    return new NearjoinException(ErrorCode.STATE_LOST, "Its slice of the cell has changed.");
  }

  boolean isHeldBy(long someTicket) {
    return someTicket != 0 && someTicket == ticket;
  }

  /** Gives a new ticket to a function, which runs while no work does. */
  <T> T admit(LongFunction<T> withTicket) {
    revoke();
    long next = Nonce.next();
    T outcome = withTicket.apply(next);
    ticket = next;
    return outcome;
  }

  /** Voids the ticket, and returns once all work under it has ended. */
  void revoke() {
    lock.lock();
    try {
      ticket = 0;
      working.forEach(Thread::interrupt);
      while (!working.isEmpty()) {
        ended.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Throws {@code STATE_LOST} if the ticket is void, or becomes so before the work is done. */
  <T> T under(long someTicket, Parallel.Single<T> work) throws InterruptedException {
    return Parallel.onPlatformThread(
        () -> {
          enter(someTicket);
          try {
            return work.run();
          } catch (InterruptedException | RuntimeException e) {
            // An interrupt may also show as a file that cannot be read.
            if (isHeldBy(someTicket)) {
              throw e;
            }
            throw voidTicket();
          } finally {
            leave();
          }
        });
  }

  private void enter(long someTicket) {
    lock.lock();
    try {
      if (!isHeldBy(someTicket)) {
        throw voidTicket();
      }
      working.add(Thread.currentThread());
    } finally {
      lock.unlock();
    }
  }

  private void leave() {
    lock.lock();
    try {
      working.remove(Thread.currentThread());
      ended.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
