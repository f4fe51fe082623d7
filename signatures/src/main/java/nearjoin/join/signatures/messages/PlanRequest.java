package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks for an encoded plan.
 *
 * @param leader where the asked node can fetch it, if it lacks it too
 */
public record PlanRequest(long digest, String leader) {
  public byte[] encode() {
    return Versioned.writer(1).fixed(digest, Long.BYTES).text(leader).toBytes();
  }

  public static PlanRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, PlanRequest.class);
    return new PlanRequest(in.fixed(Long.BYTES), in.text());
  }
}
