package nearjoin.join.signatures.plan;

import com.carrotsearch.hppc.IntArrayList;
import nearjoin.records.tokens.Threshold;

/**
 * Says where a signature ends, from its size and its ranks so far, so that no length is sent. Any
 * length is exact: a short signature only leaves more pairs in doubt.
 *
 * <p>A signature has its record's prefix and a margin. Each later step adds to the margin, and the
 * last takes every token. A later step also goes on to about the rank at which a typical record's
 * step before would end. That takes it through a passage that the plan has never seen, whose words
 * crowd the record's own out of the first ranks.
 */
public final class LengthRule {
  public static final int STEPS = 4;
  static final int MOST_MARGIN = 64;

  private static final int WEIGHT = 16;

  /** A record filed away from home shares its local tokens with all that stayed there. */
  private static final int LOCAL_WEIGHT = 13;

  /** A prefix below this length tells so little that the margin is one token more. */
  private static final int SHORT_PREFIX = 8;

  /** Going through a passage makes a signature at most this many times as long. */
  private static final int MOST_STRETCH = 3;

  private final Threshold threshold;
  private final int margin;
  private final int localRanks;
  private final int resolution;

  /** For each number of tokens, the rank by which a typical record has that many. */
  private final int[] rankByTokens;

  LengthRule(Threshold threshold, RankOrder order, int margin) {
    this.threshold = threshold;
    this.margin = margin;
    localRanks = order.localRanks();
    resolution = order.resolution();
    IntArrayList ranks = new IntArrayList();
    double tokens = 0;
    for (int rank = localRanks; rank < order.ranks(); rank++) {
      for (tokens += order.rate(rank); ranks.size() < tokens; ) {
        ranks.add(rank);
      }
    }
    rankByTokens = ranks.toArray();
  }

  /** Follows one signature at a time, as its ranks are added. */
  public final class Meter {
    private long needed;
    private int leastLastRank;
    private long weight;
    private int lastRank;

    private Meter() {}

    public void start(int size, int step) {
      needed = WEIGHT * tokens(size, step);
      leastLastRank = step == 0 ? 0 : leastLastRank(size, step);
      weight = 0;
      lastRank = 0;
    }

    public void add(int rank) {
      weight += rank < localRanks ? LOCAL_WEIGHT : WEIGHT;
      lastRank = rank;
    }

    /**
     * Whether the signature ends with the tokens of the last rank. None ends in the local area,
     * which tells nothing about two records that came from one office.
     */
    public boolean isFull() {
      return weight >= needed
          && lastRank >= localRanks
          && (lastRank >= leastLastRank || weight >= MOST_STRETCH * needed);
    }
  }

  public Meter meter() {
    return new Meter();
  }

  /** The number of ranks in a typical record's signature. */
  int typicalLength() {
    return (int) Math.min(typicalSize(), tokens(typicalSize(), 0));
  }

  /** Whether step 2 lists three quarters of a typical record's tokens: at 0.8, of up to 50. */
  boolean showsMostByStepTwo() {
    return 4 * tokens(typicalSize(), 2) >= 3L * typicalSize();
  }

  /** Never past a typical record's end: a long record's passages are mostly listed ones. */
  private int leastLastRank(int size, int step) {
    // Step 1 parts a crowd, and not all records, so it needs fewer than step 0 does.
    long own = tokens(size, step - 1) - (step == 1 ? prefix(size) / 4 + 1 : 0);
    long tokens = Math.clamp(own, 0, tokens(typicalSize(), step));
    return rankByTokens[(int) Math.min(typicalSize() - 1, tokens)];
  }

  private int typicalSize() {
    return rankByTokens.length;
  }

  private long prefix(int size) {
    return (long) size * (threshold.q() - threshold.p()) / threshold.q() + 1;
  }

  private long tokens(int size, int step) {
    long prefix = prefix(size);
    long tokens = prefix + margin + (prefix < SHORT_PREFIX ? 1 : 0);
    // A record far longer than most fills its ranks, and strangers share more of them by chance.
    tokens += tokens * Math.max(0, size - typicalSize()) / ((long) typicalSize() * resolution);
    return switch (step) {
      case 0 -> tokens;
      case 1 -> tokens + 3 + size / 24; // Parts strangers that met by chance.
      case 2 -> tokens + 14 + size / 5; // Parts records that share a passage.
      default -> Integer.MAX_VALUE;
    };
  }
}
