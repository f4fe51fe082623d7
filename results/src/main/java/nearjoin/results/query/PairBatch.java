package nearjoin.results.query;

import nearjoin.results.segment.LiveSegment;

/**
 * Some pairs that one core turns into lines. Their second records lie all over a segment, and each
 * id costs a cache miss or two. In short loops over many pairs, those overlap.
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

  /** Stored only so that the compiler keeps the reads that bring the ids into the cache. */
  private final long[] touched = new long[CAPACITY];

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
    LiveSegment[] homes = new LiveSegment[size];
    for (int pair = 0; pair < size; pair++) {
      boolean asBefore = pair > 0 && homes[pair - 1].has(firsts[pair]);
      homes[pair] = asBefore ? homes[pair - 1] : pieces.segments().ofRecord(firsts[pair]);
    }
    for (int pair = 0; pair < size; pair++) {
      touched[pair] =
          homes[pair].records().storedIds().starts().get(seconds[pair] - homes[pair].firstRecord());
    }
    for (int pair = 0; pair < size; pair++) {
      touched[pair] = homes[pair].records().storedIds().touch((int) touched[pair]);
    }
    Lines lines = new Lines(size * USUAL_LINE_BYTES);
    for (int pair = 0; pair < size; pair++) {
      pieces.first().append(homes[pair], firsts[pair], lines);
      pieces.second().append(homes[pair], seconds[pair], lines);
      lines.append(pieces.ending(overlaps[pair], unions[pair]));
      lines.append(pieces.afterScore(homes[pair]));
    }
    return lines;
  }
}
