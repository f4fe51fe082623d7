package nearjoin.join.signatures.slices;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What a slice holds. The ticket is void as soon as it loses a segment that the head did not
 * delete, so a head whose ticket is taken knows what is there.
 *
 * @param roomBytes how much more of its disk it may take
 * @param segments their numbers, ascending
 */
public record Inventory(long ticket, int cores, long roomBytes, long[] segments) {
  /** A little more than a usual row takes on a disk. */
  public static final long ROW_BYTES = 32;

  public byte[] encode() {
    return new ByteWriter()
        .number(ticket)
        .number(cores)
        .number(roomBytes)
        .ascending(segments)
        .toBytes();
  }

  public static Inventory decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    return new Inventory(in.number(), in.smallNumber(), in.number(), in.ascending());
  }
}
