package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;
import nearjoin.join.signatures.plan.PlanLearner;

/**
 * Decides whether grown records are worth a new plan. Any plan is exact, and a new one makes every
 * office send all its signatures again. See journal/renewing-the-plan.md.
 */
final class PlanRenewal {
  private static final String KEY = "plan review";

  /** Less growth than this never repays a resend. */
  static final int OUTGROWN = 4;

  /** A plan for fewer records an office lists too few words, and every signature pays for it. */
  private static final int FEW_RECORDS_EACH = 2000;

  /** Nobody waits for a shorter night, so it is not worth a sample. */
  private static final Duration SLOW_NIGHT = Duration.ofMinutes(1);

  /** Operators are told while the records grow by one in so many: about ten usual nights. */
  private static final int NOTICE_GROWTH = 8;

  /** So many signatures take hours to resend, so only an operator may ask for it. */
  private static final long MOST_RESENT_UNASKED = 500_000_000;

  /** The offices that a sample misses may hold one in so many records. */
  private static final int MOST_UNSAMPLED = 10;

  enum Step {
    KEEP,
    /** Learn a plan, only to see what it would gain. */
    REVIEW,
    RENEW
  }

  /** When there were so many records in all, a new plan would have paid, or not. */
  private record Review(long all, boolean pays) {
    long renewalAt() {
      return pays && all <= MOST_RESENT_UNASKED ? all + all / NOTICE_GROWTH : Long.MAX_VALUE;
    }
  }

  private final OpenRuns runs;
  private final Map<String, OpenRuns.BaseCutoff> base;

  PlanRenewal(OpenRuns runs) {
    this.runs = runs;
    base = runs.base().map(OpenRuns.Base::cutoffs).orElse(Map.of());
  }

  /** Takes the number of records that the plan's rule covers now. */
  Step next(Layout layout, long covered, OpenRuns.Window window) {
    long all = Planner.records(window);
    long planned = layout.plan().records();
    if (covered <= Math.max(PlanLearner.LEAST_RECORDS, OUTGROWN * planned)
        || MOST_UNSAMPLED * heldByAbsent(window) > all) {
      return Step.KEEP;
    }
    Optional<Review> review = reviewOf(layout);
    long held = layout.coveredAmong(heldBy(_ -> true));
    boolean mostAreNew = 2 * held <= covered;
    if ((mostAreNew && held <= MOST_RESENT_UNASKED)
        || listsTooFewWords(layout, window)
        || review.filter(it -> all >= it.renewalAt()).isPresent()) {
      return Step.RENEW;
    }
    return review.map(it -> all >= 2 * it.all()).orElse(true)
            && layout.estimate(window).night().compareTo(SLOW_NIGHT) > 0
        ? Step.REVIEW
        : Step.KEEP;
  }

  /** The records that the offices without a cutoff had in the last complete run. */
  long heldByAbsent(OpenRuns.Window window) {
    return heldBy(
        it -> !window.runs().getFirst().cutoffs().containsKey(it) && window.offices().contains(it));
  }

  /** The planner gives a seventh more bytes for half the time, and a resend adds that to a year. */
  void noteReview(Layout present, Layout fresh, OpenRuns.Window window)
      throws InterruptedException {
    long all = Planner.records(window);
    boolean pays =
        fresh.estimate(window).night().multipliedBy(2).compareTo(present.estimate(window).night())
            < 0;
    runs.keep(
        KEY, new ByteWriter().number(present.plan().digest()).number(all).flag(pays).toBytes());
  }

  /** What operators should know beforehand. */
  Optional<String> notice(Layout layout, OpenRuns.Window window) {
    long all = Planner.records(window);
    long planned = layout.plan().records();
    if (listsTooFewWords(layout, window)) {
      return layout.coveredAmong(all) > Math.max(PlanLearner.LEAST_RECORDS, 2 * planned)
          ? Optional.of(announce(OUTGROWN * planned))
          : Optional.empty();
    }
    return reviewOf(layout)
        .filter(Review::pays)
        .map(
            it ->
                it.renewalAt() < Long.MAX_VALUE
                    ? announce(it.renewalAt())
                    : "A new plan would halve the nights, but all signatures would be sent again."
                        + " To have one, run `nearjoin settings --plan-for "
                        + 2 * all
                        + "`.");
  }

  private static boolean listsTooFewWords(Layout layout, OpenRuns.Window window) {
    return layout.plan().records() < (long) FEW_RECORDS_EACH * window.offices().size();
  }

  private static String announce(long records) {
    return String.format(
        Locale.ROOT,
        "At %,d records the plan will be renewed, and all signatures sent again."
            + " To choose the night, run `nearjoin settings --plan-for RECORDS` before it.",
        records);
  }

  private long heldBy(Predicate<String> offices) {
    return base.entrySet().stream()
        .filter(it -> offices.test(it.getKey()))
        .mapToLong(it -> it.getValue().position().records())
        .sum();
  }

  private Optional<Review> reviewOf(Layout layout) {
    return runs.kept(KEY)
        .map(ByteReader::new)
        .filter(in -> in.number() == layout.plan().digest())
        .map(in -> new Review(in.number(), in.flag()));
  }
}
