package nearjoin.join.signatures.plan;

import nearjoin.records.tokens.Threshold;

/**
 * Says where a signature ends, from its size and its ranks so far, so that no length is sent. Any
 * length is exact: a short signature only leaves more pairs in doubt.
 *
 * <p>Each rank has a <em>weight</em>: how surely a stranger lacks such a token. A signature ends
 * once its weights make up the prefix and a margin. So it is longer where its tokens are common.
 */
public final class LengthRule {
  static final int STEPS = 3;
  static final int MOST_MARGIN = 64;

  /** The weight of a rank of the hashed area. */
  private static final int UNIT = 16;

  private static final int LOCAL = 16;
  private static final double COMMON = 1;
  private static final int LEAST = 4;
  private static final int LONGER = 10;

  private final Threshold threshold;
  private final int margin;
  private final int localRanks;
  private final int typicalSize;
  private final int resolution;
  private final byte[] weights;

  LengthRule(Threshold threshold, RankOrder order, int margin) {
    this.threshold = threshold;
    this.margin = margin;
    localRanks = order.localRanks();
    resolution = order.resolution();
    weights = new byte[order.ranks() - localRanks];
    double size = 0;
    for (int i = 0; i < weights.length; i++) {
      double rate = order.rate(localRanks + i);
      double surplus = Math.max(0, rate - 1.0 / resolution);
      weights[i] = (byte) Math.max(LEAST, Math.round(UNIT * (1 - COMMON * Math.sqrt(surplus))));
      size += rate;
    }
    typicalSize = (int) size + 1;
  }

  int typicalSize() {
    return typicalSize;
  }

  /** The length of the prefix, and the margin, in tokens. */
  int usualLength(int size) {
    return (int) ((long) size * (threshold.q() - threshold.p()) / threshold.q()) + 1 + margin;
  }

  /** The weight at which a record's signature ends. The last step's is whole. */
  public long needed(int size, int step) {
    if (step == STEPS - 1) {
      return Long.MAX_VALUE;
    }
    long tokens = usualLength(size);
    // A record far longer than most fills its ranks, and strangers share more of them by chance.
    tokens += tokens * Math.max(0, size - typicalSize) / ((long) typicalSize * resolution);
    return UNIT * (step == 0 ? tokens : tokens + LONGER + size / 8);
  }

  public int weight(int rank) {
    return rank < localRanks ? LOCAL : weights[rank - localRanks];
  }

  /**
   * Whether a signature ends with the tokens of this rank, given the weight so far. None ends in
   * the local area, which tells nothing about two records that came from one office.
   */
  public boolean endsAt(int rank, long weight, long needed) {
    return weight >= needed && rank >= localRanks;
  }
}
