package nearjoin.join.signatures.cell.search;

/**
 * What a join may use. No setting changes the pairs that it finds.
 *
 * @param memoryBytes for blocks of rows and their groups
 * @param scanPairs a group with no more pairs than this is scanned without further thought
 * @param tileRows the most rows of each side in one scan, so that they stay in a core's cache
 * @param eager splits every larger group whatever it costs, so that small tests reach deep groups
 */
public record Tuning(long memoryBytes, long scanPairs, int tileRows, boolean eager) {
  /** Leaves over half of the heap to the rest of the node. */
  public static final Tuning DEFAULT =
      new Tuning(Runtime.getRuntime().maxMemory() / 5 * 2, 1 << 16, 1 << 13, false);
}
