package nearjoin.join.signatures.cell.search;

import com.carrotsearch.hppc.CharArrayList;
import java.util.Arrays;

/**
 * The pairs of positions in a signature whose ranks are its keys. The positions are cut into
 * blocks, and every two of one block make a key. A partner that shares more ranks than there are
 * blocks shares two of one block. So a row that may skip 8 ranks needs 9 blocks of two, and 9 keys.
 * Where a partner is not sure to share that many, the blocks are fewer and longer.
 *
 * @param keys each has its first position (6 bits), its second (6), and the skips (4) that the row
 *     has against a partner with which this is its first whole key
 */
record KeyPattern(char[] keys) {
  /** A key cannot hold a later position. */
  static final int MOST_LENGTH = 1 << 6;

  static final int MOST_SKIPS = (1 << 4) - 1;

  /**
   * @param skipsByCommon for each number of ranks, the most further skips against a partner that is
   *     sure to share only so many, or -1. Skips and common ranks must fit in the signature.
   */
  static KeyPattern of(int[] skipsByCommon) {
    int[] blocks = new int[MOST_LENGTH];
    Arrays.fill(blocks, 1);
    int skipsToSpoil = 0;
    for (int common = 2; common < skipsByCommon.length; common++) {
      // To leave no two common ranks in a block, a partner must lack all of its ranks but one.
      for (; skipsToSpoil <= skipsByCommon[common]; skipsToSpoil++) {
        blocks[toLengthen(blocks, common - 1)]++;
      }
    }
    CharArrayList keys = new CharArrayList();
    for (int block = 0, start = 0; blocks[block] > 1; start += blocks[block++]) {
      for (int first = start; first < start + blocks[block]; first++) {
        for (int second = first + 1; second < start + blocks[block]; second++) {
          keys.add((char) (first << 10 | second << 4 | Math.min(second - block - 1, MOST_SKIPS)));
        }
      }
    }
    return new KeyPattern(keys.toArray());
  }

  static int first(int key) {
    return key >>> 10 & (MOST_LENGTH - 1);
  }

  static int second(int key) {
    return key >>> 4 & (MOST_LENGTH - 1);
  }

  static int skips(int key) {
    return key & MOST_SKIPS;
  }

  /** Longer blocks come last, where the many partners that allow few skips need none of them. */
  private static int toLengthen(int[] blocks, int count) {
    int shortest = 0;
    for (int block = 1; block < count && blocks[shortest] > 1; block++) {
      shortest = blocks[block] <= blocks[shortest] ? block : shortest;
    }
    return shortest;
  }
}
