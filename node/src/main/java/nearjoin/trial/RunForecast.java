package nearjoin.trial;

import java.time.Duration;
import java.util.List;
import nearjoin.join.signatures.plan.Estimate;
import nearjoin.join.signatures.plan.OwnerCapacity;

/**
 * The bytes and time of whole runs under some rules. The constants and the allowances for error are
 * fitted to real runs: see journal/trials.md.
 */
record RunForecast(List<RuleTrial> rules, int offices) {
  private static final double BYTE_ERROR = 1.7;
  private static final double TIME_TOO_HIGH = 3;
  private static final double TIME_TOO_LOW = 5;

  /** Connections, cutoffs and the count of bytes. */
  private static final double OFFICE_BYTES = 3_000;

  /** Statements, and the frames of questions. */
  private static final double OFFICE_BYTES_PER_CELL = 500;

  /** A night's batches are smaller, and so are coded less tightly. */
  private static final double NIGHT_SIGNATURE_PRICE = 1.2;

  static Range withModelError(Range bytes) {
    return bytes.widened(BYTE_ERROR, BYTE_ERROR);
  }

  TrialReport.Cost firstRun() {
    Range bytes = Range.sum(rules.stream().map(rule -> bytes(rule).total()));
    double plans =
        rules.stream()
            .mapToDouble(
                it -> it.sampleBytes() + (double) offices * it.seen().plan().encode().length)
            .sum();
    return cost(bytes.plus(Range.exactly(plans)), estimate().firstRun(), 1);
  }

  TrialReport.Cost night() {
    Range signatures = Range.sum(rules.stream().map(it -> bytes(it).signatures()));
    Range rest = Range.sum(rules.stream().map(it -> beyondSignatures(bytes(it))));
    // New records may match nothing, or meet old ones that then cost as much as they do.
    Range bytes =
        signatures
            .times(NIGHT_SIGNATURE_PRICE)
            .plus(Range.of(0, (double) rest.expected(), 2.0 * rest.high()));
    return cost(bytes.times(Estimate.NEW_IN_A_NIGHT), estimate().night(), Estimate.NEW_IN_A_NIGHT);
  }

  /** The planner's own, which counts signatures alone. */
  Estimate estimate() {
    return rules.stream().map(RuleTrial::estimate).reduce(Estimate::plus).orElseThrow();
  }

  private TrialReport.Cost cost(Range bytes, Duration time, double shareOfPairs) {
    int cells = rules.stream().mapToInt(it -> it.seen().plan().cells()).sum();
    Range fixedBytes = Range.exactly(offices * (OFFICE_BYTES + OFFICE_BYTES_PER_CELL * cells));
    double planned = (double) time.toSeconds();
    Range seconds =
        Range.sum(rules.stream().map(RunForecast::linkSeconds))
            .times(shareOfPairs)
            .plus(Range.of(planned - Estimate.FIXED_SECONDS, planned, planned));
    return new TrialReport.Cost(
        withModelError(bytes.plus(fixedBytes)), seconds.widened(TIME_TOO_HIGH, TIME_TOO_LOW));
  }

  /** For the bytes that the planner's estimate does not know of. */
  private static Range linkSeconds(RuleTrial rule) {
    double bitsPerSecond =
        rule.owners().stream().mapToDouble(OwnerCapacity::linkBitsPerSecond).sum();
    return bitsPerSecond <= 0
        ? Range.ZERO
        : beyondSignatures(bytes(rule)).times(Byte.SIZE / bitsPerSecond);
  }

  private static Range beyondSignatures(ByteForecast bytes) {
    return bytes.crowds().plus(bytes.verification()).plus(bytes.results());
  }

  private static ByteForecast bytes(RuleTrial rule) {
    return ByteForecast.of(rule.seen());
  }
}
