package nearjoin.join.signatures.messages;

import java.util.Arrays;
import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.MixingCoder;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.VersionId;

/**
 * The names at some places. A batch keeps look-alikes together, in the order of their names, so the
 * name at the very next place is often a little more than the last. Any other is sent in full.
 *
 * @param least of the names
 * @param bits that each needs beyond that
 */
record NameCode(long least, int bits) {
  private static final int MOST_STEP_BITS = 30;
  private static final int CONTEXTS = 8;

  static void write(long[] names, long[] places, ByteWriter head, RangeEncoder out) {
    long least = Arrays.stream(names).min().orElse(0);
    int bits = MixingCoder.magnitude(Arrays.stream(names).max().orElse(0) - least);
    head.number(least).number(bits);
    BitModel isNear = new BitModel(CONTEXTS);
    NumberModel steps = new NumberModel(1, 0);
    boolean near = false;
    for (int i = 0; i < names.length; i++) {
      long step = i == 0 ? -1 : names[i] - names[i - 1];
      int context = context(places, i, near);
      near = step > 0 && MixingCoder.magnitude(step) <= Math.min(MOST_STEP_BITS, bits - 4);
      out.bit(isNear, context, near);
      if (near) {
        steps.write(out, 0, (int) step);
      } else {
        out.raw(names[i] - least, bits);
      }
    }
  }

  static NameCode read(ByteReader head) {
    return new NameCode(head.number(), head.below(VersionId.SEQUENCE_BITS + 1));
  }

  long[] names(long[] places, RangeDecoder in) {
    BitModel isNear = new BitModel(CONTEXTS);
    NumberModel steps = new NumberModel(1, 0);
    long[] names = new long[places.length];
    boolean near = false;
    long name = least;
    for (int i = 0; i < names.length; i++) {
      near = in.bit(isNear, context(places, i, near));
      name = near ? name + steps.read(in, 0) : least + in.raw(bits);
      names[i] = name;
    }
    return names;
  }

  private static int context(long[] places, int i, boolean lastWasNear) {
    int gap = i == 0 ? Long.SIZE : MixingCoder.magnitude(places[i] - places[i - 1] - 1);
    return 2 * Math.min(gap, CONTEXTS / 2 - 1) + (lastWasNear ? 1 : 0);
  }
}
