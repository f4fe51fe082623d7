package nearjoin.results.segment;

import java.util.BitSet;
import nearjoin.results.NumberColumn;

/** An immutable set of numbers that counts those below any number, and finds the nth, quickly. */
public final class RankedBits {
  private static final int WORDS_PER_COUNT = 16;

  private final long[] words;
  private final int[] countsBefore;

  public RankedBits(BitSet bits) {
    words = bits.toLongArray();
    countsBefore = new int[words.length / WORDS_PER_COUNT + 2];
    for (int word = 0; word < words.length; word++) {
      countsBefore[word / WORDS_PER_COUNT + 1] += Long.bitCount(words[word]);
    }
    for (int at = 1; at < countsBefore.length; at++) {
      countsBefore[at] += countsBefore[at - 1];
    }
  }

  public boolean contains(int number) {
    int word = number / Long.SIZE;
    return word < words.length && (words[word] & 1L << number) != 0;
  }

  public int countBelow(int number) {
    int last = Math.min(number / Long.SIZE, words.length);
    int count = countsBefore[last / WORDS_PER_COUNT];
    for (int word = last - last % WORDS_PER_COUNT; word < last; word++) {
      count += Long.bitCount(words[word]);
    }
    return last == words.length ? count : count + Long.bitCount(words[last] & ((1L << number) - 1));
  }

  /** The number that has this many below it. */
  public int nth(int below) {
    int group =
        NumberColumn.firstAtLeast(below + 1L, countsBefore.length, at -> countsBefore[at]) - 1;
    int left = below - countsBefore[group];
    int word = group * WORDS_PER_COUNT;
    while (left >= Long.bitCount(words[word])) {
      left -= Long.bitCount(words[word++]);
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(Long.expand(1L << left, words[word]));
  }

  /** A copy that the caller may change. */
  public BitSet toBitSet() {
    return BitSet.valueOf(words);
  }
}
