package nearjoin.cluster.resultstore;

import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.log.Retry;

/** Lets one thread at a time change a folder. */
public final class Turns {
  private final ReentrantLock lock = new ReentrantLock();

  public <T> T take(Retry.Request<T> change) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      return change.make();
    } finally {
      lock.unlock();
    }
  }
}
