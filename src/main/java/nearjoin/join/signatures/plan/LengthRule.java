package nearjoin.join.signatures.plan;

import nearjoin.records.tokens.Threshold;

/**
 * Says where a signature ends, from its size and its ranks so far, so that no length is sent. Any
 * length is exact: a short signature only leaves more pairs in doubt.
 *
 * <p>Each token has a <em>weight</em>, and a signature ends once these make up the record's prefix
 * and a margin. Each later step adds to the margin, and the last takes every token.
 */
public final class LengthRule {
  static final int STEPS = 4;
  static final int MOST_MARGIN = 64;

  private static final int WEIGHT = 16;

  /**
   * A record filed away from home shares its local tokens with all that stayed, so they weigh less.
   */
  private static final int LOCAL_WEIGHT = 13;

  /** A prefix below this length tells so little that the margin is one token more. */
  private static final int SHORT_PREFIX = 8;

  private final Threshold threshold;
  private final int margin;
  private final int localRanks;
  private final int resolution;
  private final int typicalSize;

  LengthRule(Threshold threshold, RankOrder order, int margin) {
    this.threshold = threshold;
    this.margin = margin;
    localRanks = order.localRanks();
    resolution = order.resolution();
    double size = 1;
    for (int rank = localRanks; rank < order.ranks(); rank++) {
      size += order.rate(rank);
    }
    typicalSize = (int) size;
  }

  /** The number of ranks in a typical record's signature. */
  int typicalLength() {
    return (int) Math.min(typicalSize, needed(typicalSize, 0) / WEIGHT);
  }

  /** The weight at which the signature of a record of this size ends. */
  public long needed(int size, int step) {
    long prefix = (long) size * (threshold.q() - threshold.p()) / threshold.q() + 1;
    long tokens = prefix + margin + (prefix < SHORT_PREFIX ? 1 : 0);
    // A record far longer than most fills its ranks, and strangers share more of them by chance.
    tokens += tokens * Math.max(0, size - typicalSize) / ((long) typicalSize * resolution);
    return switch (step) {
      case 0 -> WEIGHT * tokens;
      case 1 -> WEIGHT * (tokens + 3 + size / 24); // Parts strangers that met by chance.
      case 2 -> WEIGHT * (tokens + 14 + size / 5); // Parts records that share a passage.
      default -> Long.MAX_VALUE;
    };
  }

  public int weight(int rank) {
    return rank < localRanks ? LOCAL_WEIGHT : WEIGHT;
  }

  /**
   * Whether a signature ends with the tokens of this rank, given the weight so far. None ends in
   * the local area, which tells nothing about two records that came from one office.
   */
  public boolean endsAt(int rank, long weight, long needed) {
    return weight >= needed && rank >= localRanks;
  }
}
