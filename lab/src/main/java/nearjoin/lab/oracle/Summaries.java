package nearjoin.lab.oracle;

import java.util.stream.IntStream;

/**
 * For each record, side by side in memory: its size, its office, and a bitmap in which each token
 * flips one of 128 bits. Common tokens cancel when two bitmaps are combined by exclusive or, so the
 * bits that remain are at most the tokens by which the records differ.
 */
final class Summaries {
  private static final int WIDTH = 3;
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private final long[] words;

  Summaries(Corpus corpus) {
    words = new long[Math.multiplyExact(corpus.size(), WIDTH)];
    IntStream.range(0, corpus.size())
        .parallel()
        .forEach(record -> summarise(record, corpus.tokens()[record], corpus.offices()[record]));
  }

  /** The token's bit in a bitmap of 2^bitsLog bits. */
  static int bitOf(int token, int bitsLog) {
    return (token * GOLDEN_RATIO) >>> (Integer.SIZE - bitsLog);
  }

  long lowBits(int record) {
    return words[record * WIDTH];
  }

  long highBits(int record) {
    return words[record * WIDTH + 1];
  }

  int size(int record) {
    return (int) words[record * WIDTH + 2];
  }

  int office(int record) {
    return (int) (words[record * WIDTH + 2] >>> Integer.SIZE);
  }

  private void summarise(int record, int[] tokens, int office) {
    for (int token : tokens) {
      int bit = bitOf(token, 7);
      words[record * WIDTH + bit / Long.SIZE] ^= 1L << bit;
    }
    words[record * WIDTH + 2] = (long) office << Integer.SIZE | tokens.length;
  }
}
