package nearjoin.join.postings.owner;

import java.util.List;
import nearjoin.join.postings.messages.OfficePlan;
import nearjoin.join.postings.messages.RefinementStep;

/**
 * Weighs bits against rounds. A round costs about 330 bytes an office in packets, TLS and
 * envelopes, however little it says. Where postings are few, it is cheaper to gain several levels
 * at once, though some would have dropped out on the way. No choice here can change a result.
 *
 * <p>The limits are postings for the average office, in one round of one shard.
 */
record RoundPlanner(int offices, long records) {
  private static final int MOST_FOR_A_BOLD_GUESS = 1500;
  private static final int MOST_FOR_ANY_GUESS = 8000;
  private static final int MOST_FOR_TWO_LEVELS = 600;
  private static final int MOST_FOR_THE_TOP = 15;

  /** With this bias, about one posting in seven needs more than the guess. */
  private static final double BIAS_AT_A_MILLION_RECORDS = 6.75;

  /** Longer lists hold more partners to be told apart from. */
  private static final double BIAS_PER_TENFOLD = 1;

  static RoundPlanner of(List<OfficePlan> offices) {
    return new RoundPlanner(
        offices.size(), offices.stream().mapToLong(plan -> plan.cutoff().records()).sum());
  }

  RefinementStep first(long postings) {
    if (exceeds(postings, MOST_FOR_ANY_GUESS)) {
      return new RefinementStep(1, RefinementStep.NO_GUESS);
    }
    double tenfolds = Math.max(0, Math.log10(records / 1e6));
    int bias = (int) Math.round(BIAS_AT_A_MILLION_RECORDS + BIAS_PER_TENFOLD * tenfolds);
    return new RefinementStep(1, exceeds(postings, MOST_FOR_A_BOLD_GUESS) ? bias - 2 : bias);
  }

  /**
   * Those that give their lead now were left in doubt by a guest, so they will need many levels.
   */
  RefinementStep next(long laggards) {
    return exceeds(laggards, MOST_FOR_THE_TOP)
        ? new RefinementStep(
            exceeds(laggards, MOST_FOR_TWO_LEVELS) ? 1 : 2, RefinementStep.MAX_BIAS)
        : RefinementStep.TO_THE_TOP;
  }

  private boolean exceeds(long postings, int limit) {
    return postings > (long) limit * offices;
  }
}
