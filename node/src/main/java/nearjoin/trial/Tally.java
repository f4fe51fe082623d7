package nearjoin.trial;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * A count for each probe, such as its partners, from which totals over all records are estimated.
 *
 * <p>The bounds are those of Fay and Feuer's gamma interval for a weighted sum of rare events, at
 * 95%. Unlike a normal interval it holds when few probes, or none, have a count.
 *
 * @param population the records from which the probes were drawn
 */
@SuppressWarnings("ArrayRecordComponent")
record Tally(long[] counts, long population, Growth growth) {
  private static final double NORMAL_QUANTILE = 1.96;

  /**
   * The sum over all records of what a count is worth. A count of 0 must be worth nothing.
   *
   * <p>In a larger registry, a record meets more strangers. The estimate takes its counts to grow
   * with them, as they do if duplicates are filed anywhere. The lower bound takes them to stay, as
   * they do if the loaded offices are neighbours that already hold each other's duplicates.
   */
  Range total(DoubleUnaryOperator worth) {
    if (counts.length == 0) {
      return Range.ZERO;
    }
    Range grown = total(worth, growth.strangers());
    return new Range(Math.min(grown.low(), total(worth, 1).low()), grown.expected(), grown.high());
  }

  private Range total(DoubleUnaryOperator worth, double strangers) {
    // A count of one is a chance meeting: more strangers give more records one, while any have
    // none.
    long lone = Arrays.stream(counts).filter(count -> count == 1).count();
    long none = Arrays.stream(counts).filter(count -> count == 0).count();
    double spread = Math.clamp((double) (lone + none) / (double) Math.max(1, lone), 1, strangers);
    double weight = growth.records() * (double) population / counts.length;
    double worthOfOne = weight * spread * worth.applyAsDouble(strangers / spread);
    double[] terms =
        Arrays.stream(counts)
            .mapToDouble(it -> it == 1 ? worthOfOne : weight * worth.applyAsDouble(it * strangers))
            .toArray();
    double sum = Arrays.stream(terms).sum();
    double variance = Arrays.stream(terms).map(it -> Math.pow(it - sum / terms.length, 2)).sum();
    double largest = Math.max(worthOfOne, Arrays.stream(terms).max().orElseThrow());
    // Each bound allows for one more probe: one with no count, or one with the largest.
    double low = gammaQuantile(sum, variance + Math.pow(sum / terms.length, 2), -NORMAL_QUANTILE);
    double high = gammaQuantile(sum + largest, variance + largest * largest, NORMAL_QUANTILE);
    return Range.of(Math.max(0, sum - doubt() * (sum - low)), sum, sum + doubt() * (high - sum));
  }

  /**
   * Drawing all records leaves no doubt about them. But they are only a sample of a planned
   * registry, and one that counts each pair from both ends.
   */
  private double doubt() {
    double drawn = (double) counts.length / (double) population;
    return Math.sqrt(growth.equals(Growth.NONE) ? 1 - drawn : 1 + drawn);
  }

  /** By Wilson and Hilferty's approximation. */
  private static double gammaQuantile(double mean, double variance, double normalQuantile) {
    double spread = mean == 0 ? 0 : variance / (9 * mean * mean);
    return mean * Math.pow(Math.max(0, 1 - spread + normalQuantile * Math.sqrt(spread)), 3);
  }
}
