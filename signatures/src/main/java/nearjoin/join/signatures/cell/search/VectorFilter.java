package nearjoin.join.signatures.cell.search;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** As {@link ScalarFilter}, but counts to six for as many rows as a vector has bits. */
final class VectorFilter implements CountFilter {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final int WORDS = SPECIES.length();

  private VectorFilter() {}

  static CountFilter orScalar() {
    return WORDS >= 2 ? new VectorFilter() : new ScalarFilter();
  }

  @Override
  public int words() {
    return WORDS;
  }

  @Override
  public int mostCount() {
    return 6;
  }

  @Override
  public int next(
      BitMatrix matrix, SortedRows probes, int from, int to, int mostSkips, int end, int needed) {
    char[] ranks = probes.data;
    long[] bits = matrix.columns;
    int mask = matrix.mask;
    LongVector startOnes = LongVector.broadcast(SPECIES, needed % 2 == 0 ? 0 : -1);
    LongVector startTwos = LongVector.broadcast(SPECIES, needed <= 4 ? -1 : 0);
    LongVector startFours = LongVector.broadcast(SPECIES, needed <= 2 ? -1 : 0);
    LongVector startSixes = LongVector.broadcast(SPECIES, needed <= 0 ? -1 : 0);
    for (int probe = from; probe < to && probes.skips[probe] <= mostSkips; probe++) {
      int at = probes.addresses[probe];
      LongVector ones = startOnes;
      LongVector twos = startTwos;
      LongVector fours = startFours;
      LongVector sixes = startSixes;
      for (int i = probes.firstRanks[probe], last = at + end; i < last; i += 2) {
        LongVector a = LongVector.fromArray(SPECIES, bits, (ranks[i] & mask) * WORDS);
        LongVector b = LongVector.fromArray(SPECIES, bits, (ranks[i + 1] & mask) * WORDS);
        LongVector carry = a.and(b).or(a.or(b).and(ones));
        ones = a.lanewise(VectorOperators.XOR, b).lanewise(VectorOperators.XOR, ones);
        sixes = carry.and(fours).or(sixes);
        fours = carry.and(twos).or(fours);
        twos = carry.or(twos);
      }
      sixes = startSixes.or(sixes);
      if (sixes.compare(VectorOperators.NE, 0).anyTrue()) {
        sixes.intoArray(matrix.hits, 0);
        if (matrix.keepOtherOffices(Row.office(ranks, at))) {
          return probe;
        }
      }
    }
    return -1;
  }
}
