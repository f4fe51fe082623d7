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
  /** The longs in a slot, less one. */
  static final int MASK = (1 << 15) - 1;

  private static final int SLOTS = Integer.highestOneBit(2 * Workers.threads() - 1);

  /** A column is then one cache line, if the collector puts the array at the start of a region. */
  private static final int LONGS_TO_CACHE_LINE = 6;

  static final long[] BITS = new long[(SLOTS + 1) * (MASK + 1)];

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

  /** Where a word of a slot's first column lies. */
  static int base(int slot, int word) {
    return (slot & (SLOTS - 1)) * (MASK + 1) + (word & 0x3f) + LONGS_TO_CACHE_LINE;
  }

  /** The column's index is in the low bits of a long. */
  static long get(int base, long index) {
    return BITS[base + ((int) index & MASK)];
  }

  static void set(int base, long index, long bit) {
    BITS[base + ((int) index & MASK)] |= bit;
  }

  static void clear(int slot, int longs) {
    Arrays.fill(BITS, base(slot, 0), base(slot, 0) + longs, 0);
  }
}
