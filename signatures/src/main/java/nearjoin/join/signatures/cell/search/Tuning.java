package nearjoin.join.signatures.cell.search;

/**
 * What a join may use. No setting changes the pairs that it finds.
 *
 * @param memoryBytes for blocks of rows and their groups. A search takes up to a third more of a
 *     large amount, and two thirds more of a small one
 * @param scanPairs a group with no more pairs than this is scanned without further thought
 * @param tileRows the most rows of each side in one scan, so that they stay in a core's cache
 * @param eager splits every larger group whatever it costs, so that small tests reach deep groups
 * @param vectorPairs vectors are slow until they are compiled, so a process uses none until it has
 *     had so many pairs to join
 * @param localRanks two offices seldom share a rank below this one
 */
public record Tuning(
    long memoryBytes,
    long scanPairs,
    int tileRows,
    boolean eager,
    double vectorPairs,
    int localRanks) {
  /** A row of a tile, on both sides of a scan. */
  private static final int TILE_ROW_BYTES = 300;

  private static final int LEAST_TILE_ROWS = 512;

  /** Two fifths of a small heap, and all but 10 GB of a large one. */
  static final long USUAL_MEMORY_BYTES =
      Math.max(
          Runtime.getRuntime().maxMemory() / 5 * 2, Runtime.getRuntime().maxMemory() - (10L << 30));

  /** The same in at most so much memory, of which the threads' tiles may take a quarter. */
  public Tuning within(long bytes) {
    long memory = Math.min(memoryBytes, bytes);
    long fitting = Math.max(LEAST_TILE_ROWS, memory / 4 / Workers.threads() / TILE_ROW_BYTES);
    return new Tuning(
        memory, scanPairs, (int) Math.min(tileRows, fitting), eager, vectorPairs, localRanks);
  }

  Tuning withLocals(int ranks) {
    return new Tuning(memoryBytes, scanPairs, tileRows, eager, vectorPairs, ranks);
  }

  public static Tuning usual(int localRanks) {
    return new Tuning(USUAL_MEMORY_BYTES, 1 << 16, 1 << 13, false, 2e11, localRanks);
  }
}
