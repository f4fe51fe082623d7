package nearjoin.join.signatures.office;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import nearjoin.common.concurrent.Parallel;

/**
 * The chains that a preparation has made so far, so that owners can fetch their first batches while
 * it signs the rest. It may yet fail, so only a statement says whether they count.
 */
final class GrowingChains {
  private final Map<Integer, Chain> byCell = new HashMap<>();
  private int preparations;

  <T> T during(Parallel.Single<T> preparation) throws InterruptedException {
    count(1);
    try {
      return preparation.run();
    } finally {
      count(-1);
    }
  }

  synchronized void put(int cell, Chain chain) {
    byCell.put(cell, chain);
    notifyAll();
  }

  /**
   * Waits for the cell's chain to go beyond a hash, or beyond its start for 0. Empty if it cannot
   * be followed from there, or once no preparation is under way.
   */
  synchronized Optional<Chain> awaitBeyond(int cell, long hash) throws InterruptedException {
    while (preparations > 0) {
      Chain chain = byCell.get(cell);
      if (chain != null && chain.headAt(Long.MAX_VALUE) != hash) {
        return Optional.of(chain).filter(it -> hash == 0 ? it.whole() : it.indexOf(hash) >= 0);
      }
      wait();
    }
    return Optional.empty();
  }

  /** A small batch is held in its chain, and so would outlive the files that an erasure deletes. */
  synchronized void clear() {
    byCell.clear();
  }

  private synchronized void count(int change) {
    preparations += change;
    if (preparations == 0) {
      clear();
      notifyAll();
    }
  }
}
