package nearjoin.trial;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a first run sends for one rule, without what every run sends anyway. Signatures are priced
 * by the join's own codes. The other prices are fitted to real runs: see journal/trials.md.
 */
record ByteForecast(Range signatures, Range crowds, Range verification, Range results) {
  /** A crowded record is named in the question for its longer signature. */
  private static final double PLACE_BYTES = 0.6;

  /** A digest from each end, and the question for it. */
  private static final double MATCH_BYTES = 8;

  /** The tokens by which a match differs take positions or power sums. */
  private static final double MATCH_BYTES_PER_TOKEN = 0.4;

  private static final double FALSE_CANDIDATE_BYTES = 25;

  /** A finding, and its copies on the voters. */
  private static final double PAIR_BYTES = 3.5;

  /** An id, and its copies on the voters. */
  private static final double RECORD_BYTES = 8;

  private static final double BLOCK_BYTES_PER_TOKEN = 1;

  /** With so many in each office, look-alikes are coded against each other. */
  private static final int LOOK_ALIKES_IN_AN_OFFICE = 5;

  /** Then they cost this share of the price, or twice the share of their tokens that differs. */
  private static final double LEAST_PRICE = 0.15;

  static ByteForecast of(Observations seen) {
    double copies = seen.cellsPerRecord() * seen.shareThatTravels();
    Range signatures = Range.exactly(seen.bytesPerSignature(0) * (double) seen.records());
    return new ByteForecast(
        signatures.times(copies),
        crowds(seen).times(copies),
        verification(seen).times(seen.shareThatTravels()),
        results(seen));
  }

  Range total() {
    return Range.sum(Stream.of(signatures, crowds, verification, results));
  }

  /** A record with too many candidates at one step sends the next. */
  private static Range crowds(Observations seen) {
    DoubleUnaryOperator price = price(seen);
    return Range.sum(
        IntStream.range(1, seen.plan().steps())
            .mapToObj(
                step -> {
                  int limit = seen.plan().crowdLimit(step - 1);
                  double bytes = PLACE_BYTES + seen.bytesPerSignature(step);
                  return seen.candidates(step - 1)
                      .total(count -> count >= limit ? bytes * price.applyAsDouble(count) : 0);
                }));
  }

  private static Range verification(Observations seen) {
    double bytes = MATCH_BYTES + MATCH_BYTES_PER_TOKEN * seen.meanTokens();
    return seen.partners()
        .total(count -> isInBlock(seen, count) ? 0 : bytes * count / 2)
        .plus(seen.falseCandidates().total(count -> FALSE_CANDIDATE_BYTES * count / 2));
  }

  private static Range results(Observations seen) {
    DoubleUnaryOperator price = price(seen);
    double member = BLOCK_BYTES_PER_TOKEN * seen.meanTokens();
    return seen.partners()
        .total(
            count ->
                count == 0
                    ? 0
                    : RECORD_BYTES
                        + (isInBlock(seen, count)
                            ? member * price.applyAsDouble(count)
                            : PAIR_BYTES * count / 2));
  }

  /** The share of the full price that a record with so many look-alikes costs. */
  private static DoubleUnaryOperator price(Observations seen) {
    long many = (long) LOOK_ALIKES_IN_AN_OFFICE * seen.covered().size();
    double reduced = Math.clamp(2 * (1 - seen.meanScore(many)), LEAST_PRICE, 1);
    return lookAlikes -> lookAlikes >= (double) many ? reduced : 1;
  }

  private static boolean isInBlock(Observations seen, double partners) {
    return partners >= seen.plan().crowdLimit(seen.plan().steps() - 1);
  }
}
