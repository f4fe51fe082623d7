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
 */
public record BatchRequest(int cell, long from, long to, OptionalLong baseRun) {
  public byte[] encode() {
    ByteWriter out = Versioned.writer(baseRun.isPresent() ? 2 : 1).number(cell);
    baseRun.ifPresent(out.fixed(from, Long.BYTES).fixed(to, Long.BYTES)::number);
    return out.toBytes();
  }

  public static BatchRequest decode(byte[] message) {
    boolean withBase = Versioned.is(message, 2);
    ByteReader in = Versioned.reader(message, withBase ? 2 : 1, BatchRequest.class);
    return new BatchRequest(
        in.below(Long.SIZE),
        in.fixed(Long.BYTES),
        in.fixed(Long.BYTES),
        withBase ? OptionalLong.of(in.number()) : OptionalLong.empty());
  }
}
