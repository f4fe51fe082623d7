package nearjoin.join.signatures.cell.search;

import java.util.Arrays;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * A slot of memory for each thread's {@link KeyMatrix}, and for the {@link PackedRows} that it has
 * gathered. The arrays are constants, and every index is masked, so the compiler can prove all
 * accesses in bounds and checks none. That takes a third off the innermost loops.
 */
final class MatrixMemory {
  /** The chars of gathered rows in a slot. More probes than fit have each matrix filled again. */
  static final int SLOT_CHARS =
      Integer.highestOneBit(
          Math.clamp(Runtime.getRuntime().maxMemory() / Workers.threads() / 512, 1 << 18, 1 << 20));

  /** Twice what a matrix needs, so that a core does not prefetch another's. */
  private static final int SLOT_LONGS = 2 * Symbols.COLUMNS * ProbeFilter.WORDS;

  private static final int SLOTS = Integer.highestOneBit(2 * Workers.threads() - 1);

  /** Keeps the start of any gathered row as it is. */
  static final int ROW_MASK = SLOTS * SLOT_CHARS - 1;

  /**
   * Half of the collector's region or more, so that an array starts one and its cache lines are
   * known. A heap has about 2,048 regions, of at most 32 MB.
   */
  private static final int LEAST_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 19, 1 << 24);

  static final long[] BITS = new long[Math.max(LEAST_BYTES / Long.BYTES, SLOTS * SLOT_LONGS)];
  static final char[] ROWS =
      new char[Math.max(LEAST_BYTES / Character.BYTES, SLOTS * SLOT_CHARS + PackedRows.WIDE)];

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
    return (slot & (SLOTS - 1)) * SLOT_LONGS
        + (word & (ProbeFilter.WORDS - 1))
        + PackedRows.BYTES_TO_LINE / Long.BYTES;
  }

  static void fill(int slot, int longs, long bits) {
    Arrays.fill(BITS, base(slot, 0), base(slot, 0) + longs, bits);
  }

  /** Where a slot's first gathered row begins. The last must end a line before the next slot's. */
  static int firstRow(int slot) {
    return slot * SLOT_CHARS + PackedRows.BYTES_TO_LINE / Character.BYTES;
  }
}
