package nearjoin.join.postings.messages;

import java.io.IOException;
import nearjoin.common.concurrent.ComputePool;

/** Keeps the work that uses a node's working files apart from the deletion of those files. */
public final class WorkGate {
  /** Work that reads or writes working files. */
  public interface Work<T> {
    T run() throws IOException, InterruptedException;
  }

  private static final long CANCEL_AGAIN_MILLIS = 100;

  private int working;
  private int deleting;

  /** Any number may run at once. None begins while a deletion waits or runs. */
  public <T> T run(Work<T> work) throws IOException, InterruptedException {
    begin();
    try {
      return work.run();
    } finally {
      end();
    }
  }

  /**
   * Runs the deletion once no work is under way.
   *
   * @param cancel ends the work that might otherwise wait for ever. It is repeated, since work may
   *     begin just before it can be cancelled
   */
  public synchronized void runAlone(Runnable cancel, ComputePool.Work deletion)
      throws IOException, InterruptedException {
    deleting++;
    try {
      for (cancel.run(); working > 0; cancel.run()) {
        wait(CANCEL_AGAIN_MILLIS);
      }
      deletion.run();
    } finally {
      deleting--;
      notifyAll();
    }
  }

  private synchronized void begin() throws InterruptedException {
    while (deleting > 0) {
      wait();
    }
    working++;
  }

  private synchronized void end() {
    working--;
    notifyAll();
  }
}
