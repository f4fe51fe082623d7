package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks an owner for news of a cell. It answers once it has any, or after {@code holdMillis}.
 *
 * @param stamp that of the last {@link CellStatus} that the leader has
 * @param findings the hash up to which the leader has the cell's findings, or 0
 */
public record Poll(int cell, long stamp, long findings, long holdMillis) {
  public byte[] encode() {
    return Versioned.writer(1)
        .number(cell)
        .number(stamp)
        .number(findings)
        .number(holdMillis)
        .toBytes();
  }

  public static Poll decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Poll.class);
    return new Poll(in.below(Long.SIZE), in.number(), in.number(), in.number());
  }
}
