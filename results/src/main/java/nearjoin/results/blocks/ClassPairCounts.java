package nearjoin.results.blocks;

import java.util.Arrays;

/**
 * The pairs found between classes of {@link EquivalenceClasses}.
 *
 * @param partners by class, how many of those pairs each of its members is in
 */
record ClassPairCounts(PairTotals totals, int[] partners) {
  ClassPairCounts absorb(ClassPairCounts other) {
    totals.add(other.totals, 1);
    Arrays.setAll(partners, at -> partners[at] + other.partners[at]);
    return this;
  }
}
