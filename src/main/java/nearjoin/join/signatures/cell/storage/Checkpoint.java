package nearjoin.join.signatures.cell.storage;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * Names one state of a store. The log's digest covers the chunks' checksums, and so every row.
 *
 * @param generation counts compactions, each of which starts new files
 * @param joinedRows the rows before this one are no longer new
 */
record Checkpoint(long generation, long logBytes, long logDigest, int joinedRows) {
  byte[] toBytes() {
    ByteWriter out = new ByteWriter().number(generation).number(logBytes);
    return out.fixed(logDigest, Long.BYTES).number(joinedRows).toBytes();
  }

  static Checkpoint of(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Checkpoint(in.number(), in.number(), in.fixed(Long.BYTES), in.smallNumber());
  }
}
