package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks an owner for news of a cell. It answers once it has any, or after {@code holdMillis}.
 *
 * @param firstToken the leader has no use for findings under an assignment before this one
 * @param lastToken that of the last assignment which the owner has acknowledged
 * @param stamp that of the last {@link CellStatus} that the leader has
 * @param findings the hash up to which the leader has the cell's findings, or 0
 * @param wantsResent whether the status is to have {@link Resent}. Both messages are then of
 *     version 2
 */
public record Poll(
    int cell,
    long firstToken,
    long lastToken,
    long stamp,
    long findings,
    long holdMillis,
    boolean wantsResent) {
  public boolean wants(long token) {
    return isFrom(firstToken, token);
  }

  /** Whether an earlier assignment, or a former leader's, has overtaken the acknowledged one. */
  public boolean isOvertakenBy(long token) {
    return !isFrom(lastToken, token);
  }

  public byte[] encode() {
    return Versioned.writer(wantsResent ? 2 : 1)
        .number(cell)
        .number(firstToken)
        .number(lastToken - firstToken)
        .number(stamp)
        .number(findings)
        .number(holdMillis)
        .toBytes();
  }

  public static Poll decode(byte[] message) {
    boolean wantsResent = Versioned.is(message, 2);
    ByteReader in = Versioned.reader(message, wantsResent ? 2 : 1, Poll.class);
    int cell = in.below(Long.SIZE);
    long firstToken = in.number();
    return new Poll(
        cell,
        firstToken,
        firstToken + in.number(),
        in.number(),
        in.number(),
        in.number(),
        wantsResent);
  }

  /** Tokens count up from a random start, so those of another leader are far away. */
  private static boolean isFrom(long first, long token) {
    return (token - first) >>> Integer.SIZE == 0;
  }
}
