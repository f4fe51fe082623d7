package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What a hub's disk holds of one cell. The request has the plan's digest and the cell's number.
 *
 * @param contentHash 0 if it has no copy
 * @param ticket 0 unless a head may add to the copy
 * @param segments the numbers of those in its slice, ascending
 */
@SuppressWarnings("ArrayRecordComponent")
public record HeldFiles(long contentHash, long ticket, long[] segments) {
  public static byte[] request(long planDigest, int cell) {
    return new ByteWriter().fixed(planDigest, Long.BYTES).number(cell).toBytes();
  }

  public byte[] encode() {
    ByteWriter out = Versioned.writer(1).fixed(contentHash, Long.BYTES).number(ticket);
    return out.ascending(segments).toBytes();
  }

  public static HeldFiles decode(byte[] message) {
    ByteReader in = Versioned.reader(message, 1, HeldFiles.class);
    return new HeldFiles(in.fixed(Long.BYTES), in.number(), in.ascending());
  }
}
