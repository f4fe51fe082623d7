package nearjoin.join.postings.messages;

import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;

/**
 * Numbers of a fixed width, which often follow closely on the one before, as the names of a
 * cluster's members do. It learns, so each message has one.
 */
public final class GapCode {
  /** A gap must be so many bits narrower than a number, to be the cheaper. */
  private static final int LEAST_GAIN_BITS = 3;

  private static final int MOST_GAP_BITS = 30;

  private final NumberModel gaps = new NumberModel(2, 1);
  private final int width;
  private final long limit;
  private long previous;
  private int context;

  /** Without {@code byGaps}, it writes just the numbers' bits, as before cluster version 5. */
  public GapCode(int width, boolean byGaps) {
    this.width = width;
    limit = byGaps ? 1L << Math.clamp(width - LEAST_GAIN_BITS, 0, MOST_GAP_BITS) : 0;
  }

  public void write(RangeEncoder out, long number) {
    long step = number - previous;
    int gap = step > 0 && step < limit ? (int) step : 0;
    if (limit > 0) {
      gaps.write(out, context, gap);
    }
    if (gap == 0) {
      out.raw(number, width);
    }
    advance(number, gap);
  }

  public long read(RangeDecoder in) {
    int gap = limit > 0 ? gaps.read(in, context) : 0;
    advance(gap == 0 ? in.raw(width) : previous + gap, gap);
    return previous;
  }

  private void advance(long number, int gap) {
    previous = number;
    context = gap == 0 ? 0 : 1;
  }
}
