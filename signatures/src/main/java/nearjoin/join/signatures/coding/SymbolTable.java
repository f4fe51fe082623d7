package nearjoin.join.signatures.coding;

import java.util.Arrays;

/**
 * Codes a signature's next symbol in one step, however far off it is. The table holds the chance
 * that a signature passes all symbols up to each one. That soon gets too small for the coder's
 * integers, so the table is in segments, and passing a whole segment is an outcome of its own.
 */
final class SymbolTable {
  static final double LEAST_CHANCE = 1.0 / (1 << 14);
  static final double MOST_CHANCE = 1 - 1.0 / (1 << 9);

  /** A segment ends here, so that the least chance still has a part of its own. */
  private static final int LEAST_TAIL = Coder.MOST_TOTAL >>> 9;

  private final int[] tail;
  private final int[] segmentEnd;
  private final int[] tailAtEnd;

  SymbolTable(int symbols) {
    tail = new int[symbols];
    segmentEnd = new int[symbols];
    tailAtEnd = new int[symbols + 1];
  }

  void fill(double[] chances) {
    int start = 0;
    int left = Coder.MOST_TOTAL;
    for (int symbol = 0; symbol < tail.length; symbol++) {
      tail[symbol] = left;
      left -= (int) (left * chances[symbol]);
      if (left < LEAST_TAIL || symbol == tail.length - 1) {
        Arrays.fill(segmentEnd, start, symbol + 1, symbol + 1);
        tailAtEnd[symbol + 1] = left;
        start = symbol + 1;
        left = Coder.MOST_TOTAL;
      }
    }
  }

  /** The symbol is {@code from} or higher. */
  int code(Coder coder, int from, int symbol) {
    int at = from;
    while (true) {
      int end = segmentEnd[Limits.below(tail.length, at)];
      at = coder.position(tail, at, end, tailAtEnd[end], symbol);
      if (at < end) {
        return at;
      }
    }
  }
}
