package nearjoin.join.signatures.cell.search;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.join.signatures.cell.storage.Chunk;

/**
 * Pairs of rows on disk: each new row with each old one.
 *
 * @param chunks of both, in the order of their rows
 * @param within whether new rows meet each other too
 */
record Sides(List<Chunk> chunks, Block fresh, Block old, boolean within) {
  static Sides of(List<Chunk> chunks, BitSet fresh, BitSet old, boolean within) {
    return new Sides(chunks, Block.of(chunks, fresh), Block.of(chunks, old), within);
  }

  long rows() {
    return (long) fresh.rows() + old.rows();
  }

  double pairs() {
    return fresh.rows() * ((within ? fresh.rows() / 2.0 : 0) + old.rows());
  }

  /** The pairs that have one of some rows. Those are on the new side, which is the one held. */
  List<Sides> touching(BitSet some) {
    BitSet otherNew = (BitSet) fresh.wanted().clone();
    otherNew.andNot(some);
    BitSet partners = (BitSet) old.wanted().clone();
    partners.or(within ? otherNew : new BitSet());
    return Stream.of(
            of(chunks, among(fresh, some), partners, within),
            of(chunks, among(old, some), otherNew, false))
        .filter(it -> it.pairs() > 0)
        .toList();
  }

  private static BitSet among(Block side, BitSet some) {
    BitSet both = (BitSet) some.clone();
    both.and(side.wanted());
    return both;
  }
}
