package nearjoin.join.postings.messages;

import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.CountedKeys;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.RefinementLevels;

/**
 * Which of an office's postings must reveal more, and how much.
 *
 * @param kept one well-predicted bit for each posting of the round before (for the first round, of
 *     the census); empty if none of them goes on
 * @param added the {@link CountedKeys} of the postings that join the refinement here: each one's
 *     rank, and its level plus one
 */
public record Selection(int round, RefinementStep step, byte[] kept, byte[] added) {
  public static final int FIRST_ROUND = 0;
  private static final int LEVELS = RefinementLevels.TOP + 1;
  private static final int BIASES = RefinementStep.MAX_BIAS + 1;

  /** In a shorter answer, a model would not repay the bits that it spends on learning. */
  private static final int LEAST_MODELLED_POSTINGS = 500;

  public void write(ByteWriter out) {
    out.number(round * LEVELS + step.levels())
        .number(step.bias() + (step.modelled() ? BIASES : 0))
        .bytes(kept)
        .bytes(added);
  }

  /** Each round raises every list's lowest level, so there are fewer rounds than levels. */
  public static Selection read(ByteReader in) {
    int head = in.below(LEVELS * LEVELS);
    if (head % LEVELS == 0) {
      throw ByteReader.malformed("a request to gain no level");
    }
    int bias = in.below(2 * BIASES);
    RefinementStep step = new RefinementStep(head % LEVELS, bias % BIASES, bias >= BIASES);
    return new Selection(head / LEVELS, step, in.bytes(), in.bytes());
  }

  /** A cursor whose keys are the ranks of the postings that join. */
  public CountedKeys.Reader added(int rankLimit) {
    return new CountedKeys.Reader(added, rankLimit, CountedKeys.ONE_CONTEXT);
  }

  /** The level of the posting at that cursor. */
  public static int startLevel(CountedKeys.Reader joining) {
    if (joining.count() > RefinementLevels.TOP) {
      throw ByteReader.malformed("a posting that is to go past the top level");
    }
    return joining.count() - 1;
  }

  /** Reads {@code kept}, given the office's side of what the owner knew. */
  public static final class Reader {
    private final RangeDecoder in;
    private final Predictor predictor = new Predictor();

    public Reader(byte[] kept) {
      in = new RangeDecoder(kept);
    }

    /** Every posting of the round before must come by, in order of rank. */
    public boolean keepsNext(int key, int hint) {
      predictor.previousKept = in.bit(predictor.model, predictor.context(key, hint));
      return predictor.previousKept;
    }
  }

  /** What best predicts the bit, of what both ends know: the token's tier, and later the lead. */
  public static int hint(int level, int tier, int lead) {
    return level == RefinementLevels.COUNTED
        ? tier
        : Math.clamp(lead + 10, 0, 19) * 3 + Math.min(2, (tier + 1) / 3);
  }

  /** Takes postings in order of rank. */
  public static final class Builder {
    private final int round;
    private final RangeEncoder kept = new RangeEncoder();
    private final Predictor predictor = new Predictor();
    private final CountedKeys.Writer added = new CountedKeys.Writer(CountedKeys.ONE_CONTEXT);
    private final CountAndChecksum tally = new CountAndChecksum();
    private boolean keepsAny;

    public Builder(int round) {
      this.round = round;
    }

    /** Every posting that was in the round before must come by, selected or not. */
    public void consider(int rank, int key, int hint, boolean selected) {
      kept.bit(predictor.model, predictor.context(key, hint), selected);
      predictor.previousKept = selected;
      if (selected) {
        keepsAny = true;
        tally.add(rank);
      }
    }

    /** Selects a posting that was not in the round before. */
    public void add(int rank, int itsLevel) {
      added.add(rank, itsLevel + 1);
      tally.add(rank);
    }

    public CountAndChecksum tally() {
      return tally;
    }

    /** The round's step, as it holds for this office. */
    public RefinementStep ownStep(RefinementStep step) {
      boolean modelled = step.modelled() && tally().count() >= LEAST_MODELLED_POSTINGS;
      return new RefinementStep(step.levels(), step.bias(), modelled);
    }

    public Selection build(RefinementStep step) {
      return new Selection(
          round, ownStep(step), keepsAny ? kept.finish() : new byte[0], added.finish());
    }
  }

  /** Postings of one token tend to share their fate. */
  private static final class Predictor {
    private static final int HINTS = 64;

    final BitModel model = new BitModel(HINTS * 3);
    boolean previousKept;
    private int previousKey = -1;

    int context(int key, int hint) {
      int neighbour = key != previousKey ? 0 : previousKept ? 1 : 2;
      previousKey = key;
      return hint * 3 + neighbour;
    }
  }
}
