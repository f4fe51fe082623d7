package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What an owner is to keep under one rule. The fields are those of a {@link PrepareRequest}, which
 * no hub is sent.
 *
 * @param slicedCells a bit for each cell whose head is at its site, and of which it may hold a
 *     slice
 */
public record Holdings(
    long newestRun,
    long baseRun,
    long planDigest,
    long ownedCells,
    long slicedCells,
    long liveSlots) {

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).number(newestRun).number(baseRun);
    return out.fixed(planDigest, Long.BYTES)
        .number(ownedCells)
        .number(slicedCells)
        .number(liveSlots)
        .toBytes();
  }

  public static Holdings decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Holdings.class);
    return new Holdings(
        in.number(), in.number(), in.fixed(Long.BYTES), in.number(), in.number(), in.number());
  }
}
