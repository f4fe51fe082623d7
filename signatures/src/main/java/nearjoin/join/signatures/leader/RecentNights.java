package nearjoin.join.signatures.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.join.OpenRuns;

/**
 * What the last nights under the present plans took. It is logged, so it outlasts a leader.
 *
 * <p>A night ends when all is done that can be done without the absent offices. A run's own time
 * would mostly measure the wait for those.
 */
final class RecentNights {
  private static final String KEY = "recent nights";
  private static final int KEPT = 21;

  /** Their median passes over one night with a fault. */
  private static final int LATEST = 3;

  /** Less than this is a busy machine's noise. */
  private static final Duration LEAST_RISE = Duration.ofSeconds(10);

  /** Its counts are since the last complete run. */
  record Night(long millis, long written, long crowded) {}

  private final OpenRuns runs;
  private final long plans;
  private final List<Night> nights = new ArrayList<>();
  private long lastRun;

  /** Takes a digest of all rules' plans. */
  RecentNights(OpenRuns runs, long plans) {
    this.runs = runs;
    this.plans = plans;
    ByteReader in = runs.kept(KEY).map(ByteReader::new).orElse(null);
    if (in != null && in.number() == plans) {
      lastRun = in.number();
      nights.addAll(in.list(() -> new Night(in.number(), in.number(), in.number())));
    }
  }

  /** Only a run's first note counts. */
  void note(long run, Night night) throws InterruptedException {
    if (run == lastRun) {
      return;
    }
    lastRun = run;
    nights.add(night);
    if (nights.size() > KEPT) {
      nights.removeFirst();
    }
    ByteWriter out = new ByteWriter().number(plans).number(run);
    out.list(nights, it -> out.number(it.millis()).number(it.written()).number(it.crowded()));
    runs.keep(KEY, out.toBytes());
  }

  Optional<Duration> usualTime() {
    return nights.isEmpty() ? Optional.empty() : Optional.of(Duration.ofMillis(latest().millis()));
  }

  /** Present if the latest nights take twice as long as the quickest stretch before them. */
  Optional<String> warning() {
    Night before = null;
    for (int from = 0; from + LATEST < nights.size(); from++) {
      Night usual = median(nights.subList(from, from + LATEST));
      before = before == null || usual.millis() < before.millis() ? usual : before;
    }
    if (before == null
        || latest().millis() < before.millis() + Math.max(before.millis(), LEAST_RISE.toMillis())) {
      return Optional.empty();
    }
    return Optional.of(
        ("Nights are getting dearer: %s, against %s before."
                + " See \"Nights get slower\" in the runbook.")
            .formatted(describe(latest()), describe(before)));
  }

  private Night latest() {
    return median(nights.subList(Math.max(0, nights.size() - LATEST), nights.size()));
  }

  private static Night median(List<Night> some) {
    return some.stream()
        .sorted(Comparator.comparingLong(Night::millis))
        .toList()
        .get(some.size() / 2);
  }

  private static String describe(Night night) {
    return String.format(
        Locale.ROOT,
        "%s for %,d writes with %,d crowded signatures",
        Timeline.spell(Duration.ofMillis(night.millis())),
        night.written(),
        night.crowded());
  }
}
