package nearjoin.join.signatures.plan;

import java.util.stream.IntStream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.TokenSet;

/**
 * Parts records by a score, to which each token adds -1, 0 or 1. A record within its <em>reach</em>
 * of the cut goes to both sides: at a threshold of p/q, that is its size times (q-p)/(q+p).
 *
 * <p>Why no pair is lost. Two records that match differ in at most the sum of their reaches, in
 * tokens, and each such token moves the difference of their scores by at most one. If one went low
 * alone and the other high alone, each would be further than its reach from the cut, on opposite
 * sides, and their scores would differ by more than that sum.
 *
 * @param halves where the cut lies, in halves of a point
 */
record Cut(Score score, int halves) {
  /** The weight of each token. It may depend on nothing but the token. */
  sealed interface Score {
    /** {@code entries} has each token's entry among the {@link ListedTokens}. */
    int of(TokenSet tokens, int[] entries);
  }

  /** Tells families of records apart by their common words. */
  @SuppressWarnings("ArrayRecordComponent")
  record Words(byte[] weightByEntry) implements Score {
    @Override
    public int of(TokenSet tokens, int[] entries) {
      int score = 0;
      for (int i = 0; i < tokens.size(); i++) {
        score += entries[i] == ListedTokens.UNLISTED ? 0 : weightByEntry[entries[i]];
      }
      return score;
    }
  }

  record Size() implements Score {
    @Override
    public int of(TokenSet tokens, int[] entries) {
      return tokens.size();
    }
  }

  /** Needs no sample, but sends most records both ways. Only for cells that a caller insists on. */
  record HashBit(int bit) implements Score {
    @Override
    public int of(TokenSet tokens, int[] entries) {
      int score = 0;
      for (int i = 0; i < tokens.size(); i++) {
        score += 2 * (int) (tokens.hash(i) >>> bit & 1) - 1;
      }
      return score;
    }
  }

  boolean goesLow(int points, int size, Threshold threshold) {
    return isWithinReach(2L * points - halves, size, threshold);
  }

  boolean goesHigh(int points, int size, Threshold threshold) {
    return isWithinReach(halves - 2L * points, size, threshold);
  }

  /** Multiplied out, since a reach that is rounded down loses pairs. */
  private static boolean isWithinReach(long halves, int size, Threshold threshold) {
    return halves * (threshold.q() + threshold.p()) <= 2L * size * (threshold.q() - threshold.p());
  }

  void write(ByteWriter out) {
    switch (score) {
      case Words(byte[] weights) -> {
        CountedKeys.Writer entries = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
        IntStream.range(0, weights.length)
            .filter(entry -> weights[entry] != 0)
            .forEach(entry -> entries.add(entry, weights[entry] < 0 ? 1 : 2));
        out.number(0).bytes(entries.finish());
      }
      case Size() -> out.number(1);
      case HashBit(int bit) -> out.number(2).number(bit);
    }
    out.flag(halves < 0).number(Math.abs(halves));
  }

  static Cut read(ByteReader in, int listedCount) {
    Score score =
        switch (in.below(3)) {
          case 0 -> readWords(in.bytes(), listedCount);
          case 1 -> new Size();
          default -> new HashBit(in.below(Long.SIZE));
        };
    return new Cut(score, (in.flag() ? -1 : 1) * in.smallNumber());
  }

  private static Words readWords(byte[] bytes, int listedCount) {
    byte[] weights = new byte[listedCount];
    var entries = new CountedKeys.Reader(bytes, listedCount, CountedKeys.ONE_CONTEXT);
    while (entries.next()) {
      weights[entries.key()] = (byte) (entries.count() == 1 ? -1 : 1);
    }
    return new Words(weights);
  }
}
