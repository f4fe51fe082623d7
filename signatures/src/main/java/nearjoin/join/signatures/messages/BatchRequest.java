package nearjoin.join.signatures.messages;

import java.util.OptionalLong;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Asks for the batches of a chain between two of its hashes.
 *
 * @param from how far the owner has got, or 0
 * @param to what the office told the leader that it owes
 * @param baseRun the one in the asker's assignment, by which the office tells a head that has been
 *     replaced from one that has lost its files. Empty in a cluster without hubs
 * @param oneBatch whether the page is to end with its first batch of signatures. Never without hubs
 */
public record BatchRequest(int cell, long from, long to, OptionalLong baseRun, boolean oneBatch) {
  /** A head with a standby asks for one at a time. Each costs a commit and a round trip. */
  public static final int PARTS_OF_A_NIGHT = 3;

  public byte[] encode() {
    ByteWriter out = Versioned.writer(baseRun.isPresent() ? 2 : 1).number(cell);
    out.fixed(from, Long.BYTES).fixed(to, Long.BYTES);
    baseRun.ifPresent(run -> out.number(run).flag(oneBatch));
    return out.toBytes();
  }

  public static BatchRequest decode(byte[] message) {
    boolean withBase = Versioned.is(message, 2);
    ByteReader in = Versioned.reader(message, withBase ? 2 : 1, BatchRequest.class);
    return new BatchRequest(
        in.below(Long.SIZE),
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        withBase ? OptionalLong.of(in.number()) : OptionalLong.empty(),
        withBase && in.flag());
  }
}
