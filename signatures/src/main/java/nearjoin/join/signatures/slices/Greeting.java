package nearjoin.join.signatures.slices;

import nearjoin.common.codec.ByteReader;
import nearjoin.join.signatures.messages.Versioned;

/** A head takes charge of a slice, which ends all that an earlier ticket has asked of it. */
public record Greeting(long planDigest, int cell, long epoch) {
  public byte[] encode() {
    return Versioned.writer(1).fixed(planDigest, Long.BYTES).number(cell).number(epoch).toBytes();
  }

  public static Greeting decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Greeting.class);
    return new Greeting(in.fixed(Long.BYTES), in.below(Long.SIZE), in.number());
  }
}
