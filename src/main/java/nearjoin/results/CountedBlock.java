package nearjoin.results;

import static nearjoin.common.codec.ByteReader.malformed;

/** A block as a result holds it. */
record CountedBlock(Block block, BlockCounts counts) {
  CountedBlock {
    if (counts.partners().length != block.size()) {
      throw malformed("a block with another block's counts");
    }
  }
}
