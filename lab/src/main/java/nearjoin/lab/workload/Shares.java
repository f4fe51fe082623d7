package nearjoin.lab.workload;

import java.util.Arrays;

/** Weights of offices, by which totals are split and offices are drawn. */
final class Shares {
  private final double[] cumulative;

  Shares(double[] weights) {
    cumulative = weights.clone();
    for (int office = 1; office < cumulative.length; office++) {
      cumulative[office] += cumulative[office - 1];
    }
  }

  static Shares of(int[] counts) {
    return new Shares(Arrays.stream(counts).asDoubleStream().toArray());
  }

  /** Whole parts that add up to the total, each within one of its exact share. */
  int[] split(long total) {
    int[] parts = new int[cumulative.length];
    long given = 0;
    for (int office = 0; office < parts.length; office++) {
      parts[office] = Math.toIntExact(Math.round(cumulative[office] / sum() * total) - given);
      given += parts[office];
    }
    return parts;
  }

  int draw(Dice dice) {
    int found = Arrays.binarySearch(cumulative, dice.unit() * sum());
    return found < 0 ? -found - 1 : found;
  }

  private double sum() {
    return cumulative[cumulative.length - 1];
  }
}
