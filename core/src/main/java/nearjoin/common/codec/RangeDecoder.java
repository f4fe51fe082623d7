package nearjoin.common.codec;

/** Reads what {@link RangeEncoder} wrote, given models that have learnt the same bits. */
public final class RangeDecoder {
  private static final int IMPLIED_ZEROS = 3;

  private final byte[] buffer;
  private int position;
  private long offset;
  private long range = 1;

  public RangeDecoder(byte[] buffer) {
    this.buffer = buffer;
    while (range < RangeEncoder.FULL_RANGE) {
      readByte();
    }
  }

  public boolean bit(BitModel model, int context) {
    boolean bit = bit(model.chanceOfZero(context));
    model.learn(context, bit);
    return bit;
  }

  boolean bit(int chanceOfZero) {
    long split = (range >>> BitModel.PRECISION_BITS) * chanceOfZero;
    boolean bit = offset >= split;
    if (bit) {
      narrow(split, range - split);
    } else {
      narrow(0, split);
    }
    return bit;
  }

  public long raw(int bits) {
    long value = 0;
    for (int done = 0; done < bits; done += RangeEncoder.RAW_BITS_AT_ONCE) {
      int now = Math.min(RangeEncoder.RAW_BITS_AT_ONCE, bits - done);
      long part = range >>> now;
      long piece = offset / part;
      if (piece >>> now != 0) {
        throw ByteReader.malformed("a range code that no encoder writes");
      }
      narrow(part * piece, part);
      value |= piece << done;
    }
    return value;
  }

  /** A point of the part that {@link RangeEncoder#part} wrote. Call {@link #part} next. */
  public int point(int total) {
    return (int) (((offset + 1) * total - 1) / range);
  }

  public void part(int from, int to, int total) {
    long start = range * from / total;
    narrow(start, range * to / total - start);
  }

  private void narrow(long start, long width) {
    offset -= start;
    range = width;
    while (range < RangeEncoder.LEAST_RANGE) {
      readByte();
    }
  }

  private void readByte() {
    if (position >= buffer.length + IMPLIED_ZEROS) {
      throw ByteReader.malformed("the end of a range code where more belongs");
    }
    offset = offset << 8 | (position < buffer.length ? buffer[position] & 0xff : 0);
    position++;
    range <<= 8;
  }
}
