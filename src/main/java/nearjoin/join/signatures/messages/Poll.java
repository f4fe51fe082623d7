package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks an owner for news of a cell. It answers once it has any, or after {@code holdMillis}.
 *
 * @param firstToken the leader has no use for findings under an assignment before this one
 * @param stamp that of the last {@link CellStatus} that the leader has
 * @param findings the hash up to which the leader has the cell's findings, or 0
 */
public record Poll(int cell, long firstToken, long stamp, long findings, long holdMillis) {
  /** Tokens count up from a random start, so those of another leader are far away. */
  public boolean wants(long token) {
    return (token - firstToken) >>> Integer.SIZE == 0;
  }

  public byte[] encode() {
    return Versioned.writer(1)
        .number(cell)
        .number(firstToken)
        .number(stamp)
        .number(findings)
        .number(holdMillis)
        .toBytes();
  }

  public static Poll decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, Poll.class);
    return new Poll(in.below(Long.SIZE), in.number(), in.number(), in.number(), in.number());
  }
}
