package nearjoin.join.signatures.cell.storage;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.FileFormat;

/**
 * Names one state of a segment. The log's digest covers the chunks' checksums, and so every row.
 *
 * @param segment its number, which names its files
 * @param joinedRows the rows before this one are no longer new
 */
public record Checkpoint(long segment, long logBytes, long logDigest, int joinedRows) {
  static Checkpoint empty(long segment) {
    return new Checkpoint(segment, FileFormat.HEADER_BYTES, 0, 0);
  }

  public void write(ByteWriter out) {
    out.number(segment).number(logBytes).fixed(logDigest, Long.BYTES).number(joinedRows);
  }

  public static Checkpoint read(ByteReader in) {
    return new Checkpoint(in.number(), in.number(), in.fixed(Long.BYTES), in.smallNumber());
  }
}
