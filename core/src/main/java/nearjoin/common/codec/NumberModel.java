package nearjoin.common.codec;

import org.jspecify.annotations.Nullable;

/**
 * An Elias gamma code for non-negative ints, whose magnitude and leading digits are learnt in each
 * context. It comes close to the entropy of gaps, counts and sizes with no parameter to plan.
 */
public final class NumberModel {
  private static final int MAGNITUDE_BITS = 5;
  private static final int MAGNITUDES = 1 << MAGNITUDE_BITS;

  private final @Nullable BitModel[] models;
  private final int learntDigits;

  public NumberModel(int contexts, int learntDigits) {
    this.models = new BitModel[contexts];
    this.learntDigits = learntDigits;
  }

  public void write(RangeEncoder out, int context, int value) {
    BitModel model = model(context);
    out.bit(model, 0, value != 0);
    if (value != 0) {
      int magnitude = 31 - Integer.numberOfLeadingZeros(value);
      int rawDigits = Math.max(0, magnitude - learntDigits);
      writeTree(out, model, 0, magnitude, MAGNITUDE_BITS);
      writeTree(out, model, digitTree(magnitude), value >>> rawDigits, magnitude - rawDigits);
      out.raw(value, rawDigits);
    }
  }

  public int read(RangeDecoder in, int context) {
    BitModel model = model(context);
    if (!in.bit(model, 0)) {
      return 0;
    }
    int magnitude = readTree(in, model, 0, MAGNITUDE_BITS) - MAGNITUDES;
    if (magnitude == MAGNITUDES - 1) {
      throw ByteReader.malformed("a number of more than 31 bits");
    }
    int rawDigits = Math.max(0, magnitude - learntDigits);
    int leading = readTree(in, model, digitTree(magnitude), magnitude - rawDigits);
    return leading << rawDigits | (int) in.raw(rawDigits);
  }

  private static void writeTree(RangeEncoder out, BitModel model, int tree, int value, int bits) {
    int node = 1;
    for (int shift = bits - 1; shift >= 0; shift--) {
      int bit = value >>> shift & 1;
      out.bit(model, tree + node, bit == 1);
      node = node << 1 | bit;
    }
  }

  /** Returns the bits under a leading one. */
  private static int readTree(RangeDecoder in, BitModel model, int tree, int bits) {
    int node = 1;
    for (int i = 0; i < bits; i++) {
      node = node << 1 | (in.bit(model, tree + node) ? 1 : 0);
    }
    return node;
  }

  private int digitTree(int magnitude) {
    return MAGNITUDES + (magnitude << learntDigits);
  }

  private BitModel model(int context) {
    BitModel model = models[context];
    if (model == null) {
      model = new BitModel(digitTree(MAGNITUDES));
      models[context] = model;
    }
    return model;
  }
}
