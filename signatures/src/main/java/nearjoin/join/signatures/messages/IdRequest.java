package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;

/**
 * Asks for the ids and kinds of versions, by their lasting names.
 *
 * @param cutHash a {@link CutStatement#hash}, since a name in another lineage is another version
 * @param names ascending
 * @param withDigests whether it asks for the digests of their tokens too, which is version 2
 */
public record IdRequest(long cutHash, long[] names, boolean withDigests) {
  public IdRequest(long cutHash, long[] names) {
    this(cutHash, names, false);
  }

  public byte[] encode() {
    return Gaps.write(Versioned.writer(withDigests ? 2 : 1).fixed(cutHash, Long.BYTES), names)
        .toBytes();
  }

  public static IdRequest decode(byte[] message) {
    boolean withDigests = Versioned.is(message, 2);
    ByteReader in = Versioned.reader(message, withDigests ? 2 : 1, IdRequest.class);
    return new IdRequest(in.fixed(Long.BYTES), Gaps.read(in), withDigests);
  }
}
