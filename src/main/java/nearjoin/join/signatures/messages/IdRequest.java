package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks for the ids and kinds of versions, by their lasting names.
 *
 * @param cutHash a {@link CutStatement#hash}, since a name in another lineage is another version
 * @param names ascending
 */
public record IdRequest(long cutHash, long[] names) {
  public byte[] encode() {
    return Gaps.write(Versioned.writer(1).fixed(cutHash, Long.BYTES), names).toBytes();
  }

  public static IdRequest decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, IdRequest.class);
    return new IdRequest(in.fixed(Long.BYTES), Gaps.read(in));
  }
}
