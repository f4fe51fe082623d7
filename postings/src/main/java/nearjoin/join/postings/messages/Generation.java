package nearjoin.join.postings.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * One pass over the data: a run, or a run planned again. Working files are filed under its number,
 * and a higher number fences a lower one.
 *
 * @param base the published generation that this one builds on, or {@link #NONE}
 */
public record Generation(long number, long base) {
  public static final long NONE = 0;
  private static final int EPOCH_BITS = 16;

  public static Generation of(long run, int epoch, long base) {
    return new Generation((run << EPOCH_BITS) + epoch + 1, base);
  }

  public ByteWriter write(ByteWriter out) {
    return out.number(number).number(base);
  }

  public static Generation read(ByteReader in) {
    return new Generation(in.number(), in.number());
  }
}
