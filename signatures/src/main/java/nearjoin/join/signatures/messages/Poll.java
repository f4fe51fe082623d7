package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks an owner for news of a cell. It answers once it has any, or after {@code holdMillis}.
 *
 * @param firstToken the leader has no use for findings under an assignment before this one
 * @param lastToken that of the last assignment which the owner has acknowledged
 * @param stamp that of the last {@link CellStatus} that the leader has
 * @param findings the hash up to which the leader has the cell's findings, or 0
 * @param version of both messages. From 2 on the status has {@link Resent}, and from 3 on {@link
 *     SlowSenders}
 */
public record Poll(
    int cell,
    long firstToken,
    long lastToken,
    long stamp,
    long findings,
    long holdMillis,
    int version) {
  static final int NEWEST = 3;

  /** The newest that all nodes read. */
  public static int versionAt(int clusterVersion) {
    return clusterVersion >= 5 ? NEWEST : clusterVersion >= 3 ? 2 : 1;
  }

  public boolean wants(long token) {
    return isFrom(firstToken, token);
  }

  /** Whether an earlier assignment, or a former leader's, has overtaken the acknowledged one. */
  public boolean isOvertakenBy(long token) {
    return !isFrom(lastToken, token);
  }

  public byte[] encode() {
    return Versioned.writer(version)
        .number(cell)
        .number(firstToken)
        .number(lastToken - firstToken)
        .number(stamp)
        .number(findings)
        .number(holdMillis)
        .toBytes();
  }

  public static Poll decode(byte[] message) {
    int version = Versioned.upTo(NEWEST, message);
    ByteReader in = Versioned.reader(message, version, Poll.class);
    int cell = in.below(Long.SIZE);
    long firstToken = in.number();
    return new Poll(
        cell, firstToken, firstToken + in.number(), in.number(), in.number(), in.number(), version);
  }

  /** Tokens count up from a random start, so those of another leader are far away. */
  private static boolean isFrom(long first, long token) {
    return (token - first) >>> Integer.SIZE == 0;
  }
}
