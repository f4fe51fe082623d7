package nearjoin.join.postings.office;

import java.nio.LongBuffer;
import java.util.BitSet;

/**
 * Where a few recent postings rank among many settled ones, without merging the two. It takes a bit
 * and a half for each posting, and answers in constant time.
 */
final class Interleaving {
  /** A bit for each rank, set if a recent posting has it. */
  private final long[] words;

  private final int[] recentBeforeWord;

  Interleaving(LongBuffer settled, LongBuffer recent) {
    words = new long[(settled.capacity() + recent.capacity()) / Long.SIZE + 1];
    int settledBefore = 0;
    for (int i = 0; i < recent.capacity(); i++) {
      settledBefore = countBelow(settled, recent.get(i), settledBefore);
      int rank = settledBefore + i;
      words[rank / Long.SIZE] |= 1L << rank;
    }
    recentBeforeWord = new int[words.length];
    for (int word = 1; word < words.length; word++) {
      recentBeforeWord[word] = recentBeforeWord[word - 1] + Long.bitCount(words[word - 1]);
    }
  }

  /** How many of the sorted postings are below this one, given that at least {@code known} are. */
  static int countBelow(LongBuffer sorted, long posting, int known) {
    int low = known;
    int high = known;
    for (long step = 1; high < sorted.capacity() && sorted.get(high) < posting; step *= 2) {
      low = high + 1;
      high = (int) Math.min(sorted.capacity(), high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted.get(middle) < posting) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean isRecent(int rank) {
    return (words[rank >>> 6] >>> rank & 1) != 0;
  }

  int recentBefore(int rank) {
    long earlier = words[rank >>> 6] & ((1L << rank) - 1);
    // Most words are empty, and without the optimising compiler counting bits is a call.
    return recentBeforeWord[rank >>> 6] + (earlier == 0 ? 0 : Long.bitCount(earlier));
  }

  BitSet recentRanks() {
    return BitSet.valueOf(words);
  }
}
