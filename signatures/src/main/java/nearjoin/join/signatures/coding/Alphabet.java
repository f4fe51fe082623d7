package nearjoin.join.signatures.coding;

import java.util.Arrays;
import java.util.BitSet;
import nearjoin.common.codec.NumberModel;
import nearjoin.join.signatures.plan.RankOrder;
import nearjoin.join.signatures.signature.SignatureList;

/**
 * Numbers the ranks that one batch may use, in order and without gaps, as <em>symbols</em>. An
 * office uses few ranks of the wide local area, so the batch lists those first.
 */
final class Alphabet {
  private final RankOrder order;
  private final char[] localRanks;

  Alphabet(RankOrder order, char[] localRanks) {
    this.order = order;
    this.localRanks = localRanks;
  }

  /** For continuing signatures, which are past the local area. All its ranks are symbol 0. */
  static Alphabet withOneLocal(RankOrder order) {
    return new Alphabet(order, new char[1]);
  }

  /** A decoder passes no signatures. */
  static Alphabet code(Coder coder, RankOrder order, SignatureList list, int[] members) {
    BitSet used = new BitSet();
    for (int index : members) {
      for (int at = 0; at < list.length(index) && list.rank(index, at) < order.localRanks(); at++) {
        used.set(list.rank(index, at));
      }
    }
    NumberModel numbers = new NumberModel(2, 0);
    int count = coder.number(numbers, 0, used.cardinality());
    char[] ranks = new char[Limits.below(order.localRanks() + 1, count)];
    for (int i = 0, next = 0; i < count; i++) {
      int gap = coder.number(numbers, 1, used.nextSetBit(next) - next);
      ranks[i] = (char) (next + Limits.below(order.localRanks() - next, gap));
      next = ranks[i] + 1;
    }
    return new Alphabet(order, ranks);
  }

  int locals() {
    return localRanks.length;
  }

  int firstListed() {
    return symbol(order.firstListedRank());
  }

  int size() {
    return symbol(order.ranks());
  }

  int symbol(int rank) {
    return rank < order.localRanks()
        ? Math.max(0, Arrays.binarySearch(localRanks, (char) rank))
        : rank - order.localRanks() + localRanks.length;
  }

  int rank(int symbol) {
    return symbol < localRanks.length
        ? localRanks[symbol]
        : symbol - localRanks.length + order.localRanks();
  }

  /** The tokens that the plan expects of a record at a symbol that is not local. */
  double rate(int symbol) {
    return order.rate(rank(symbol));
  }
}
