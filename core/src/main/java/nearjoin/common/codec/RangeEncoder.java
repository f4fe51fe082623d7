package nearjoin.common.codec;

import java.util.Arrays;

/** A binary arithmetic coder: a bit that a model predicts well costs far less than a bit. */
public final class RangeEncoder {
  static final long FULL_RANGE = 1L << 32;
  static final long LEAST_RANGE = 1L << 24;
  static final int RAW_BITS_AT_ONCE = 16;

  private byte[] buffer = new byte[16];
  private int size;
  private long low;
  private long range = FULL_RANGE;

  public void bit(BitModel model, int context, boolean bit) {
    bit(model.chanceOfZero(context), bit);
    model.learn(context, bit);
  }

  void bit(int chanceOfZero, boolean bit) {
    long split = (range >>> BitModel.PRECISION_BITS) * chanceOfZero;
    if (bit) {
      narrow(split, range - split);
    } else {
      narrow(0, split);
    }
  }

  /** The lowest {@code bits} bits of a value that no model could predict. */
  public void raw(long value, int bits) {
    for (int done = 0; done < bits; done += RAW_BITS_AT_ONCE) {
      int now = Math.min(RAW_BITS_AT_ONCE, bits - done);
      long part = range >>> now;
      narrow(part * (value >>> done & ((1 << now) - 1)), part);
    }
  }

  /** One of several outcomes, which has the part {@code [from, to)} of a total of at most 2^24. */
  public void part(int from, int to, int total) {
    long start = range * from / total;
    narrow(start, range * to / total - start);
  }

  /** Ends with one byte: the decoder reads zeros for the three that would follow. */
  public byte[] finish() {
    narrow(-low & (LEAST_RANGE - 1), LEAST_RANGE - 1);
    return Arrays.copyOf(buffer, size);
  }

  private void narrow(long start, long width) {
    low += start;
    range = width;
    if (low >= FULL_RANGE) {
      low -= FULL_RANGE;
      carry();
    }
    while (range < LEAST_RANGE) {
      if (size == buffer.length) {
        buffer = Arrays.copyOf(buffer, size + size / 2);
      }
      buffer[size++] = (byte) (low >>> 24);
      low = (low << 8) & (FULL_RANGE - 1);
      range <<= 8;
    }
  }

  private void carry() {
    int at = size - 1;
    while (++buffer[at] == 0) {
      at--;
    }
  }
}
