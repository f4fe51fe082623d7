package nearjoin.results.query;

import java.util.Arrays;

/**
 * Some pairs that one core turns into lines. Their second records lie all over a segment, and each
 * id costs a cache miss or two. In a short loop over many pairs, those overlap.
 */
final class PairBatch {
  private static final int CAPACITY = 1024;
  private static final int USUAL_LINE_BYTES = 128;

  private final LinePieces pieces;
  private final int[] firsts = new int[CAPACITY];
  private final int[] seconds = new int[CAPACITY];
  private final int[] overlaps = new int[CAPACITY];
  private final int[] unions = new int[CAPACITY];
  private int size;

  PairBatch(LinePieces pieces) {
    this.pieces = pieces;
  }

  /** Returns whether the batch is now full. */
  boolean add(int a, int b, int overlap, int union) {
    firsts[size] = a;
    seconds[size] = b;
    overlaps[size] = overlap;
    unions[size] = union;
    return ++size == CAPACITY;
  }

  Lines format() {
    byte[][] secondIds = new byte[size][];
    Arrays.setAll(secondIds, pair -> pieces.second().storedId(seconds[pair]));
    Lines lines = new Lines(size * USUAL_LINE_BYTES);
    for (int pair = 0; pair < size; pair++) {
      pieces.first().append(firsts[pair], pieces.first().storedId(firsts[pair]), lines);
      pieces.second().append(seconds[pair], secondIds[pair], lines);
      lines.append(pieces.ending(overlaps[pair], unions[pair]));
    }
    return lines;
  }
}
