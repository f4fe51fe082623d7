package nearjoin.join.signatures.messages;

import java.util.List;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * The next encoded {@link Batch}es of a chain.
 *
 * @param restart 0, or the first hash of another chain than the owner's, which is then void
 */
public record BatchPage(long restart, List<byte[]> batches) {
  /** The owner's hash after this page. */
  public long headAfter(long head) {
    long hash = restart == 0 ? head : restart;
    for (byte[] batch : batches) {
      hash = Batch.chain(hash, batch);
    }
    return hash;
  }

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).number(restart);
    return out.list(batches, out::bytes).toBytes();
  }

  public static BatchPage decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, BatchPage.class);
    return new BatchPage(in.number(), in.list(in::bytes));
  }
}
