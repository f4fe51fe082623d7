package nearjoin.join.signatures.lookup;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.records.tokens.Rule;

/** One cell of one rule's plan. */
record CellName(int slot, long planDigest, int cell) {
  ByteWriter write(ByteWriter out) {
    return out.number(slot).fixed(planDigest, Long.BYTES).number(cell);
  }

  static CellName read(ByteReader in) {
    return new CellName(in.below(Rule.MOST), in.fixed(Long.BYTES), in.below(Long.SIZE));
  }
}
