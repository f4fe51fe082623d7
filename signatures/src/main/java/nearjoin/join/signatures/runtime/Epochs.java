package nearjoin.join.signatures.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * The highest epoch that this node has seen of each cell's head, by which it refuses a head that
 * has been replaced. The leader is told of them, so a run log that has gone back soon passes them.
 */
public final class Epochs {
  private record Cell(long planDigest, int number) {}

  private final Map<Cell, Long> highest = new ConcurrentHashMap<>();

  /** Throws {@code NOT_READY} if a higher one has been seen. */
  public void admit(long planDigest, int cell, long epoch) {
    if (!advance(planDigest, cell, epoch)) {
      throw new NearjoinException(
          ErrorCode.NOT_READY, "It has heard of a later head of cell " + cell + ".");
    }
  }

  /** Returns false if a higher one has been seen. */
  public boolean advance(long planDigest, int cell, long epoch) {
    return highest.merge(new Cell(planDigest, cell), epoch, Math::max) == epoch;
  }

  public long highest(long planDigest, int cell) {
    return highest.getOrDefault(new Cell(planDigest, cell), 0L);
  }
}
