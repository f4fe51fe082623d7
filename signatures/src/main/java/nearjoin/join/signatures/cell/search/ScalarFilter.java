package nearjoin.join.signatures.cell.search;

/** Counts to four for 128 rows: the most for which the counters fit in x86's registers. */
final class ScalarFilter implements CountFilter {
  private static final int WORDS = 2;

  @Override
  public int words() {
    return WORDS;
  }

  @Override
  public int mostCount() {
    return 4;
  }

  @Override
  public int next(
      BitMatrix matrix, SortedRows probes, int from, int to, int mostSkips, int end, int needed) {
    char[] ranks = probes.data;
    long[] bits = matrix.columns;
    int mask = matrix.mask;
    // The count starts at four less what is needed, so that a row passes at its second carry.
    long startOnes = needed % 2 == 0 ? 0 : -1;
    long startTwos = needed <= 2 ? -1 : 0;
    long startFours = needed <= 0 ? -1 : 0;
    for (int probe = from; probe < to && probes.skips[probe] <= mostSkips; probe++) {
      int at = probes.addresses[probe];
      long ones0 = startOnes;
      long ones1 = startOnes;
      long twos0 = startTwos;
      long twos1 = startTwos;
      long fours0 = startFours;
      long fours1 = startFours;
      for (int i = probes.firstRanks[probe], last = at + end; i < last; i += 2) {
        int a = (ranks[i] & mask) * WORDS;
        int b = (ranks[i + 1] & mask) * WORDS;
        long either = bits[a] ^ bits[b];
        long carry = (bits[a] & bits[b]) | (ones0 & either);
        ones0 ^= either;
        fours0 |= twos0 & carry;
        twos0 |= carry;
        either = bits[a + 1] ^ bits[b + 1];
        carry = (bits[a + 1] & bits[b + 1]) | (ones1 & either);
        ones1 ^= either;
        fours1 |= twos1 & carry;
        twos1 |= carry;
      }
      if ((fours0 | fours1) != 0) {
        matrix.hits[0] = fours0;
        matrix.hits[1] = fours1;
        if (matrix.keepOtherOffices(Row.office(ranks, at))) {
          return probe;
        }
      }
    }
    return -1;
  }
}
