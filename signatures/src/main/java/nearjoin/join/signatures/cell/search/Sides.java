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

  /**
   * All the rows as one side, which has more pairs. But one side is sorted under its keys once,
   * where two are each held and each probe.
   */
  Sides merged() {
    BitSet all = (BitSet) fresh.wanted().clone();
    all.or(old.wanted());
    return of(chunks, all, new BitSet(), true);
  }

  /** Keeps from a sink the pairs that only the {@link #merged} sides have. */
  PairSink guard(PairSink sink) {
    return new PairSink() {
      @Override
      public int label(int row) {
        int label = sink.label(row);
        boolean isNew = fresh.wanted().get(row);
        // The sink would never label a cluster whose pairs are all kept from it.
        return label != NO_LABEL || (isNew && within) ? label : Integer.MAX_VALUE - (isNew ? 1 : 0);
      }

      @Override
      public void accept(int row, int other) {
        boolean isNew = fresh.wanted().get(row);
        if (isNew != fresh.wanted().get(other) || (isNew && within)) {
          sink.accept(row, other);
        }
      }
    };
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
