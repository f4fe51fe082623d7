package nearjoin.trial;

import java.util.stream.Stream;

/** An estimate, and the bounds between which the true value should lie. */
public record Range(long low, long expected, long high) {
  static final Range ZERO = exactly(0);

  static Range of(double low, double expected, double high) {
    return new Range(Math.round(low), Math.round(expected), Math.round(high));
  }

  static Range exactly(double value) {
    return of(value, value, value);
  }

  /** Errors may all lie in one direction, so the bounds add up too. */
  static Range sum(Stream<Range> parts) {
    return parts.reduce(ZERO, Range::plus);
  }

  Range plus(Range other) {
    return of(
        (double) low + other.low, (double) expected + other.expected, (double) high + other.high);
  }

  Range times(double factor) {
    return of(factor * low, factor * expected, factor * high);
  }

  Range times(Share share) {
    return of(share.low() * low, share.expected() * expected, share.high() * high);
  }

  /** Allows for a model that may be too high, or too low, by these factors. */
  Range widened(double down, double up) {
    return of(low / down, (double) expected, high * up);
  }
}
