package nearjoin.join.signatures.lookup.index;

import java.lang.foreign.MemorySegment;

/**
 * Counts, for all rows of a strip at once, in how many of some columns each has its bit. For one
 * thread.
 */
interface ColumnCounter {
  int TILE_WORDS = 8;

  /** The launcher gives a node the module. Without it, no class of it is loaded. */
  boolean HAS_VECTORS = ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent();

  /** Takes the columns' numbers, and the words in each. */
  static ColumnCounter of(int[] columns, int words) {
    return HAS_VECTORS && VectorCounter.suits(columns.length)
        ? new VectorCounter(columns, words)
        : new ScalarCounter(columns, words);
  }

  /**
   * A bit for each row that has enough of the first so many columns. Valid until the next call.
   *
   * @param needed for each tile, up to {@code count}. If it is negative, the tile's bits mean
   *     nothing
   */
  long[] rowsWithEnough(MemorySegment strip, int count, int[] needed);
}
