package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks for the batches of a chain between two of its hashes.
 *
 * @param from how far the owner has got, or 0
 * @param to what the office told the leader that it owes
 */
public record BatchRequest(int cell, long from, long to) {
  public byte[] encode() {
    return Versioned.writer(1).number(cell).fixed(from, Long.BYTES).fixed(to, Long.BYTES).toBytes();
  }

  public static BatchRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, BatchRequest.class);
    return new BatchRequest(in.below(Long.SIZE), in.fixed(Long.BYTES), in.fixed(Long.BYTES));
  }
}
