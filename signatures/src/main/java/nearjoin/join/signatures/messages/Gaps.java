package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.NumberModel;
import nearjoin.common.codec.RangeDecoder;
import nearjoin.common.codec.RangeEncoder;
import nearjoin.join.shared.VersionId;

/** Rising numbers, such as places or names, as range-coded gaps. */
public final class Gaps {
  private static final int MOST = 1 << 27;

  /** A gap of this much or more is written in parts. */
  private static final int PART = 1 << 30;

  private Gaps() {}

  public static ByteWriter write(ByteWriter out, long[] rising) {
    out.number(rising.length);
    if (rising.length == 0) {
      return out;
    }
    RangeEncoder coded = new RangeEncoder();
    NumberModel model = new NumberModel(1, 0);
    long previous = 0;
    for (long value : rising) {
      if (value < previous) {
        throw new IllegalArgumentException(value + " comes after " + previous + ".");
      }
      for (; value - previous >= PART; previous += PART) {
        model.write(coded, 0, PART);
      }
      model.write(coded, 0, (int) (value - previous));
      previous = value;
    }
    return out.bytes(coded.finish());
  }

  /** Reads only the start, which says how many follow. */
  static int count(ByteReader in) {
    return in.below(MOST);
  }

  public static long[] read(ByteReader in) {
    return readPacked(in).toArray();
  }

  public static GapList readPacked(ByteReader in) {
    int count = count(in);
    if (count == 0) {
      return GapList.NONE;
    }
    RangeDecoder coded = new RangeDecoder(in.bytes());
    NumberModel model = new NumberModel(1, 0);
    GapList.Builder values = new GapList.Builder();
    for (long value = 0; values.size() < count; ) {
      int gap = model.read(coded, 0);
      value += gap;
      if (value >>> VersionId.SEQUENCE_BITS != 0) {
        throw ByteReader.malformed("a place or name of " + value);
      } else if (gap < PART) {
        values.add(value);
      }
    }
    return values.build();
  }
}
