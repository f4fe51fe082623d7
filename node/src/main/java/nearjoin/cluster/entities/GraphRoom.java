package nearjoin.cluster.entities;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.entities.EntityGraphs;
import nearjoin.results.ResultHeap;

/**
 * The heap for one reader's graph of an entity. Small graphs are built side by side. A large one
 * may take most of the heap, so it needs the turn that the making of a table takes too.
 */
final class GraphRoom implements EntityGraphs.Room {
  /** All the calls that a node takes at once then hold a few percent of the heap. */
  private static final long SMALL_BYTES = ResultHeap.OF_THIS_NODE.heapBytes() / 1024;

  private static final int LONGEST_WAIT_SECONDS = 5;

  private final Lock turn;
  private boolean held;

  GraphRoom(Lock turn) {
    this.turn = turn;
  }

  @Override
  public void growTo(long bytes) {
    if (held || bytes <= SMALL_BYTES) {
      return;
    }
    try {
      held = turn.tryLock(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (!held) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "This voter is busy with other large entities. Try again in a moment.");
    }
  }

  @Override
  public void close() {
    if (held) {
      turn.unlock();
    }
  }
}
