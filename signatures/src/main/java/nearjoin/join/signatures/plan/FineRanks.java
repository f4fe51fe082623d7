package nearjoin.join.signatures.plan;

/**
 * The ranks of the last step, for records that coarse ranks cannot tell apart. Each coarse rank is
 * a <em>group</em> of fine ones, among which a token's hash chooses. The whole local area is one
 * group, since tokens with one stem must now differ.
 */
public final class FineRanks {
  private static final int RANKS = 1 << Character.SIZE;
  private static final int LOCAL_BITS = 14;
  private static final int MOST_BITS = 7;

  private final int localRanks;
  private final int bits;

  FineRanks(RankOrder order) {
    localRanks = order.localRanks();
    int room = (RANKS - (1 << LOCAL_BITS)) / (order.ranks() - localRanks);
    bits = Math.min(MOST_BITS, 31 - Integer.numberOfLeadingZeros(room));
  }

  /** The first fine rank in the group of a coarse one. */
  public int first(int coarse) {
    return coarse < localRanks ? 0 : (1 << LOCAL_BITS) + ((coarse - localRanks) << bits);
  }

  /** The group has two to the power of this many fine ranks. */
  public int bits(int coarse) {
    return coarse < localRanks ? LOCAL_BITS : bits;
  }

  /** The coarse rank of a fine one, or 0 for any of the local area. */
  public int coarse(int fine) {
    return fine < 1 << LOCAL_BITS ? 0 : localRanks + ((fine - (1 << LOCAL_BITS)) >>> bits);
  }

  int of(int coarse, long hash) {
    return first(coarse) + ((int) (hash >>> 24) & ((1 << bits(coarse)) - 1));
  }
}
