package nearjoin.results.blocks;

import static nearjoin.common.codec.ByteReader.malformed;

/** A block as a result holds it. */
public record CountedBlock(Block block, BlockCounts counts) {
  public CountedBlock {
    if (counts.partners().length != block.size()) {
      throw malformed("a block with another block's counts");
    }
  }
}
