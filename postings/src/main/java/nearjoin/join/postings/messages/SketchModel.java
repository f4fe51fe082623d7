package nearjoin.join.postings.messages;

import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.postings.filters.Sketch;

/**
 * Predicts each bit of a sketch from the same bit of the sketches before it. Postings come list by
 * list, and near-copies, which no level refutes, differ in few bits. Each message has one.
 */
final class SketchModel {
  private static final int HISTORY_BITS = 8;

  /** From bit 2^k on, a bit splits a bucket that holds a 2^k-th of the tokens. */
  private static final int DEPTHS = 8;

  private static final int MISS_LEVELS = 4;

  private final BitModel bits = new BitModel(DEPTHS * MISS_LEVELS * (HISTORY_BITS + 1) * 4);

  /** For each bit, its last values, the newest lowest. */
  private final byte[] histories = new byte[Sketch.BUCKETS];

  /** Which of the last bits went against their history. Many do where a list begins. */
  private int misses;

  /** Takes the bits from {@code from} up to {@code to}, the first lowest. */
  void write(RangeEncoder out, int from, int to, long values) {
    for (int bit = from; bit < to; bit++) {
      boolean miss = ((values >>> (bit - from) & 1) == 1) != predicted(bit);
      out.bit(bits, context(bit), miss);
      var _ = learn(bit, miss);
    }
  }

  long read(RangeDecoder in, int from, int to) {
    long values = 0;
    for (int bit = from; bit < to; bit++) {
      values |= (long) learn(bit, in.bit(bits, context(bit))) << (bit - from);
    }
    return values;
  }

  private boolean predicted(int bit) {
    return 2 * Integer.bitCount(histories[bit] & 0xff) + (histories[bit] & 1) > HISTORY_BITS;
  }

  private int context(int bit) {
    int against = (predicted(bit) ? ~histories[bit] : histories[bit]) & 0xff;
    int depth = Integer.SIZE - Integer.numberOfLeadingZeros(bit);
    int missLevel = Math.min(MISS_LEVELS - 1, Integer.bitCount(misses) / 4);
    return ((depth * MISS_LEVELS + missLevel) * (HISTORY_BITS + 1) + Integer.bitCount(against)) * 4
        + (against & 3);
  }

  /** Returns the bit's value. */
  private int learn(int bit, boolean miss) {
    int value = miss == predicted(bit) ? 0 : 1;
    histories[bit] = (byte) (histories[bit] << 1 | value);
    misses = misses << 1 | (miss ? 1 : 0);
    return value;
  }
}
