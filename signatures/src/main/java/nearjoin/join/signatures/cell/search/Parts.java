package nearjoin.join.signatures.cell.search;

/**
 * A way to deal all ranks into parts. A pair that shares more than {@link #spare} ranks shares
 * {@code keyRanks} of one part, by the pigeonhole principle.
 *
 * @param keyRanks 2 or 3
 */
record Parts(int count, int keyRanks) {
  /** More parts would take keys from later and more common ranks, and save few. */
  static final int MOST = 8;

  /** As many parts as suit pairs that share so many ranks. Fewer than two are of no use. */
  static Parts forCommonRanks(int common, int keyRanks) {
    return new Parts(Math.clamp((common - 1L) / (keyRanks - 1), 1, MOST), keyRanks);
  }

  int of(int rank) {
    return ((rank * 0x9e37 & 0xffff) * count) >>> 16;
  }

  /** The most common ranks with which no part has enough. */
  int spare() {
    return count * (keyRanks - 1);
  }

  /** The share of all sets of {@code keyRanks} ranks that lie in one part. */
  double share() {
    return Math.pow(count, 1 - keyRanks);
  }

  /** The number of sets of {@code keyRanks} among so many ranks. */
  static double choose(double ranks, int keyRanks) {
    return Math.max(0, ranks * (ranks - 1) / 2 * (keyRanks == 2 ? 1 : (ranks - 2) / 3));
  }
}
