package nearjoin.lab.oracle;

/**
 * Bitmaps like those of {@link Summaries}, but of 1,024 bits, for the records of one list. Long
 * records may differ in more tokens than 128 bits can show.
 */
final class WideBitmaps {
  private static final int BITS_LOG = 10;
  private static final int WORDS = (1 << BITS_LOG) / Long.SIZE;

  private final long[] words;

  WideBitmaps(int[] records, Corpus corpus) {
    words = new long[Math.multiplyExact(records.length, WORDS)];
    for (int at = 0; at < records.length; at++) {
      for (int token : corpus.tokens()[records[at]]) {
        int bit = Summaries.bitOf(token, BITS_LOG);
        words[at * WORDS + bit / Long.SIZE] ^= 1L << bit;
      }
    }
  }

  /** At most the number of tokens by which the records at these places differ. */
  int difference(int x, int y) {
    int bits = 0;
    for (int word = 0; word < WORDS; word++) {
      bits += Long.bitCount(words[x * WORDS + word] ^ words[y * WORDS + word]);
    }
    return bits;
  }
}
