package nearjoin.trial;

import org.jspecify.annotations.Nullable;

/** A share from 0 to 1, and the bounds of its 95% interval. */
public record Share(double low, double expected, double high) {
  private static final double NORMAL_QUANTILE = 1.96;

  /**
   * With Wilson's interval and its continuity correction, which hold for few labels and near 0 or
   * 1. Null without labels.
   */
  static @Nullable Share of(double share, double labels) {
    if (labels == 0) {
      return null;
    }
    double correction = 0.5 / labels;
    return new Share(
        share <= correction ? 0 : bound(share - correction, labels, -1),
        share,
        share >= 1 - correction ? 1 : bound(share + correction, labels, 1));
  }

  private static double bound(double share, double labels, int sign) {
    double spread = NORMAL_QUANTILE * NORMAL_QUANTILE / labels;
    double half = Math.sqrt(spread * (share * (1 - share) + spread / 4));
    return (share + spread / 2 + sign * half) / (1 + spread);
  }

  Share widenedTo(Share other) {
    return new Share(Math.min(low, other.low), expected, Math.max(high, other.high));
  }

  /** Where only this upper bound is known. */
  Share onlyAtMost(double bound) {
    return new Share(0, Math.min(expected, bound), bound);
  }

  /** Where this holds for only a part, and nothing is known of the rest. */
  Share knownFor(double part) {
    return new Share(part * low, expected, 1 - part * (1 - high));
  }
}
