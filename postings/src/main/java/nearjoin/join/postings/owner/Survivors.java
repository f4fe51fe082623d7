package nearjoin.join.postings.owner;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * The rows of each list that are still in doubt, a bit each. Threads may work on different lists.
 */
final class Survivors {
  private static final long[] NOBODY = {};
  private static final int ARRAY_HEADER_BYTES = 16;

  private final Rows rows;
  private final long[][] bitsByList;
  private final LongAdder heapBytes = new LongAdder();

  Survivors(Rows rows) {
    this.rows = rows;
    this.bitsByList = new long[rows.lists()][];
    Arrays.fill(bitsByList, NOBODY);
  }

  boolean anyIn(int list) {
    return bitsByList[list].length > 0;
  }

  /** Ascending. */
  int[] of(int list) {
    long[] bits = bitsByList[list];
    int count = 0;
    for (long word : bits) {
      count += Long.bitCount(word);
    }
    int[] found = new int[count];
    for (int word = 0, at = 0; word < bits.length; word++) {
      for (long left = bits[word]; left != 0; left &= left - 1) {
        found[at++] = rows.start(list) + word * Long.SIZE + Long.numberOfTrailingZeros(left);
      }
    }
    return found;
  }

  void set(int list, int[] doubted) {
    int start = rows.start(list);
    long[] bits =
        doubted.length == 0 ? NOBODY : new long[Math.ceilDiv(rows.end(list) - start, Long.SIZE)];
    for (int row : doubted) {
      bits[(row - start) / Long.SIZE] |= 1L << (row - start);
    }
    heapBytes.add(bytesOf(bits) - bytesOf(bitsByList[list]));
    bitsByList[list] = bits;
  }

  long heapBytes() {
    return heapBytes.sum();
  }

  private static long bytesOf(long[] bits) {
    return bits.length == 0 ? 0 : ARRAY_HEADER_BYTES + (long) Long.BYTES * bits.length;
  }
}
