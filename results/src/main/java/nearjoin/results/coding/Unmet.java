package nearjoin.results.coding;

import java.util.Arrays;

/**
 * The numbers below a limit that have not been met yet: a bit for each, and a Fenwick tree over the
 * words of bits. That is small enough to stay in the processor's cache.
 */
final class Unmet {
  private final int limit;
  private final long[] words;
  private final int[] counts;

  Unmet(int limit) {
    this.limit = limit;
    words = new long[limit / Long.SIZE + 1];
    Arrays.fill(words, -1);
    counts = new int[words.length];
    Arrays.setAll(counts, at -> Long.SIZE * Integer.lowestOneBit(at));
  }

  void meet(int number) {
    words[number / Long.SIZE] &= ~(1L << number);
    for (int at = number / Long.SIZE + 1; at < counts.length; at += at & -at) {
      counts[at]--;
    }
  }

  /** How many are below this number. */
  int rank(int number) {
    int rank = Long.bitCount(words[number / Long.SIZE] & ((1L << number) - 1));
    for (int at = number / Long.SIZE; at > 0; at -= at & -at) {
      rank += counts[at];
    }
    return rank;
  }

  /** The one that has this rank, or the limit. */
  int select(int rank) {
    int word = 0;
    int left = rank;
    for (int step = Integer.highestOneBit(counts.length); step > 0; step >>>= 1) {
      if (word + step < counts.length && counts[word + step] <= left) {
        word += step;
        left -= counts[word];
      }
    }
    long bit = left < Long.SIZE ? Long.expand(1L << left, words[word]) : 0;
    return Math.min(limit, word * Long.SIZE + Long.numberOfTrailingZeros(bit));
  }
}
