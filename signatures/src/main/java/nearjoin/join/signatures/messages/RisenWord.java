package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.signatures.plan.MovedWords;

/**
 * A word that the order takes for rare, and that is common in an office's latest writes.
 *
 * @param share of those writes that have it
 * @param inClause whether other such words come with it
 * @param signed about how many of the records that the office has signed have it
 */
public record RisenWord(int word, double share, boolean inClause, long signed) {
  private static final int WORD_BYTES = MovedWords.WORD_BITS / Byte.SIZE;
  private static final int SHARE_STEPS = 1024;

  public static byte[] encode(List<RisenWord> words) {
    ByteWriter out = Versioned.writer(1);
    return out.list(words, it -> it.write(out)).toBytes();
  }

  public static List<RisenWord> decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, RisenWord.class);
    return in.list(() -> read(in));
  }

  private void write(ByteWriter out) {
    out.fixed(word, WORD_BYTES)
        .number(2 * Math.round(share * SHARE_STEPS) + (inClause ? 1 : 0))
        .number(signed);
  }

  private static RisenWord read(ByteReader in) {
    int word = (int) in.fixed(WORD_BYTES);
    int both = in.below(2 * SHARE_STEPS + 2);
    return new RisenWord(word, (double) (both >> 1) / SHARE_STEPS, (both & 1) == 1, in.number());
  }
}
