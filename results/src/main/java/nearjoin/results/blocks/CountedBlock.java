package nearjoin.results.blocks;

import static nearjoin.common.codec.ByteReader.malformed;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/** A block as a result holds it. */
public record CountedBlock(Block block, BlockCounts counts) {
  public CountedBlock {
    if (counts.partners().length != block.size()) {
      throw malformed("a block with another block's counts");
    }
  }

  /** All columns in one stream, uncompressed, so that every voter writes the same bytes. */
  public byte[] toBytes() {
    ByteWriter out = new ByteWriter();
    block.write(_ -> out);
    counts.write(_ -> out);
    return out.toBytes();
  }

  public static CountedBlock fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new CountedBlock(Block.read(_ -> in, Integer.MAX_VALUE), BlockCounts.read(_ -> in));
  }
}
