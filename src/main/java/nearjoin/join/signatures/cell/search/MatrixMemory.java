package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * A slot of memory for each thread's {@link KeyMatrix}. It is one constant array, and every index
 * is masked, so the compiler can prove all accesses in bounds and checks none. That takes a third
 * off the innermost loops.
 */
final class MatrixMemory {
  /** The longs in a slot. */
  private static final int LONGS = Symbols.COLUMNS * 8;

  private static final int SLOTS = Integer.highestOneBit(2 * Workers.threads() - 1);

  /**
   * Half of the collector's region or more, so that the array starts one and a column is one cache
   * line. A heap has about 2,048 regions, of at most 32 MB.
   */
  private static final int LEAST_LONGS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 19, 1 << 24) / Long.BYTES;

  static final long[] BITS = new long[Math.max(LEAST_LONGS, (2 * SLOTS + 1) * LONGS)];

  private static final Semaphore AVAILABLE = new Semaphore(SLOTS);
  private static final ConcurrentLinkedDeque<Integer> FREE =
      new ConcurrentLinkedDeque<>(IntStream.range(0, SLOTS).boxed().toList());

  private MatrixMemory() {}

  /** The taker must not wait for other steps before it gives the slot back. */
  static int take() {
    AVAILABLE.acquireUninterruptibly();
    return FREE.pop();
  }

  static void giveBack(int slot) {
    FREE.push(slot);
    AVAILABLE.release();
  }

  /** Where a word of a slot's first column lies. Gaps keep a core from prefetching another's. */
  static int base(int slot, int word) {
    return (slot & (SLOTS - 1)) * 2 * LONGS + (word & 0x3f) + Workspace.LONGS_TO_CACHE_LINE;
  }

  static void clear(int slot, int longs) {
    Arrays.fill(BITS, base(slot, 0), base(slot, 0) + longs, 0);
  }
}
