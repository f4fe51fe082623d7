package nearjoin.join.signatures.coding;

import nearjoin.common.codec.BitModel;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;

/**
 * Either end of a range code, so that one method describes a format for both. An encoder writes the
 * value that it is given, and a decoder ignores it. Both return the true value.
 */
sealed interface Coder {
  /** The greatest total that outcomes may be parts of. */
  int MOST_TOTAL = 1 << 24;

  boolean bit(BitModel model, int context, boolean bit);

  int number(NumberModel model, int context, int value);

  /** A value from 0 to {@code count - 1}, all equally likely. */
  int uniform(int count, int value);

  /**
   * A position from {@code from} to {@code end}. {@code tail[i]} is proportional to the chance that
   * it is {@code i} or more, and falls strictly. At {@code end} it is given as {@code last}.
   */
  int position(int[] tail, int from, int end, int last, int value);

  record Writer(RangeEncoder out) implements Coder {
    @Override
    public boolean bit(BitModel model, int context, boolean bit) {
      out.bit(model, context, bit);
      return bit;
    }

    @Override
    public int number(NumberModel model, int context, int value) {
      model.write(out, context, value);
      return value;
    }

    @Override
    public int uniform(int count, int value) {
      out.part(value, value + 1, count);
      return value;
    }

    @Override
    public int position(int[] tail, int from, int end, int last, int value) {
      if (value >= end) {
        out.part(0, last, tail[from]);
        return end;
      }
      out.part(value + 1 == end ? last : tail[value + 1], tail[value], tail[from]);
      return value;
    }
  }

  record Reader(RangeDecoder in) implements Coder {
    @Override
    public boolean bit(BitModel model, int context, boolean bit) {
      return in.bit(model, context);
    }

    @Override
    public int number(NumberModel model, int context, int value) {
      return model.read(in, context);
    }

    @Override
    public int uniform(int count, int value) {
      int point = in.point(count);
      in.part(point, point + 1, count);
      return point;
    }

    @Override
    public int position(int[] tail, int from, int end, int last, int value) {
      int point = in.point(tail[from]);
      if (point < last) {
        in.part(0, last, tail[from]);
        return end;
      }
      int found = from;
      for (int left = end - from; left > 1; ) {
        int half = left >>> 1;
        // No branch, which would be guessed wrong half the time.
        found += half & ((point - tail[found + half]) >> (Integer.SIZE - 1));
        left -= half;
      }
      in.part(found + 1 == end ? last : tail[found + 1], tail[found], tail[from]);
      return found;
    }
  }
}
