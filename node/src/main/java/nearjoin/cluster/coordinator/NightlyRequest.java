package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Optional;
import java.util.function.LongSupplier;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Settings;

/**
 * Decides when the schedule asks for a run, and whether that begins a night. However many nights
 * were missed, one run covers them. A start that is not after the last night's begins none, so a
 * slow clock evicts no night.
 */
final class NightlyRequest {
  /** Two leaders whose clocks differ by less than this do not both run the same night. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofHours(1);

  /**
   * A claim within the next day is what a slow clock sees too, as after a boot in local time. So it
   * is taken back only once this leader's clock has had time to be put right.
   */
  private static final Duration DOUBT = Duration.ofMinutes(30);

  /**
   * A night that stays the last for this long has been followed by a real one, whatever the clocks
   * say. So nights go on after one that was dated in the future.
   */
  private static final Duration LONGEST_NIGHT = Duration.ofHours(47);

  /** Starts are a day apart, less an hour when the clocks change, and a night can begin late. */
  private static final Duration SHORTEST_NIGHT = Duration.ofHours(20);

  private final LongSupplier nanoTime;
  private long latestDate = -1;
  private long lastNight = -1;
  private long lastNightSinceNanos;
  private long doubtedClaim = -1;
  private long doubtedSinceNanos;

  NightlyRequest(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /**
   * The request that is due, if any.
   *
   * @param now as most clocks have it
   */
  Optional<Entry> dueAt(Instant now, LogState state) {
    if (state.nights().dateMillis() != lastNight) {
      lastNight = state.nights().dateMillis();
      lastNightSinceNanos = nanoTime.getAsLong();
      latestDate = Math.max(latestDate, lastNight);
    }
    Settings settings = state.settings();
    if (settings.nightly() == null) {
      return Optional.empty();
    }
    ZonedDateTime start = settings.nightly().latestStart(now);
    long startMillis = start.toInstant().toEpochMilli();
    long covered = state.coveredUntilMillis();
    // A wrong clock claimed nights that are yet to come.
    boolean coversFuture = isWrong(covered, now);
    if (startMillis <= covered && !coversFuture) {
      return Optional.empty();
    }
    // Asked for again under its own key, a night that has had its run only takes that claim back.
    // Otherwise the key must be new, even if a wrong clock has asked for this night before.
    String night = "night " + start + " at ";
    String key = state.runs().keyStartingWith(night).filter(_ -> coversFuture).orElse(night + now);
    Entry.RequestNight scheduled = new Entry.RequestNight(startMillis, request(key, now, state));
    boolean beginsNight =
        state.roster().clusterVersion() >= Release.THIRD_VERSION
            && !coversFuture
            && followsLastNight(startMillis);
    return Optional.of(beginsNight ? new Entry.BeginNight(scheduled) : scheduled);
  }

  private boolean followsLastNight(long startMillis) {
    Duration age = Duration.ofNanos(nanoTime.getAsLong() - lastNightSinceNanos);
    // Nights went on under slow clocks, so putting those right skips dates but no time.
    boolean putRight =
        lastNight < latestDate
            && startMillis - lastNight > LONGEST_NIGHT.toMillis()
            && age.compareTo(SHORTEST_NIGHT) < 0;
    return (startMillis > lastNight && !putRight) || age.compareTo(LONGEST_NIGHT) > 0;
  }

  private boolean isWrong(long claim, Instant now) {
    Duration ahead = Duration.ofMillis(claim - now.toEpochMilli());
    if (!ahead.isPositive()) {
      doubtedClaim = -1;
    } else if (claim != doubtedClaim && ahead.compareTo(CLOCK_TOLERANCE) > 0) {
      doubtedClaim = claim;
      doubtedSinceNanos = nanoTime.getAsLong();
    }
    return ahead.toDays() > 0
        || (claim == doubtedClaim && nanoTime.getAsLong() - doubtedSinceNanos >= DOUBT.toNanos());
  }

  /**
   * Auditors have nothing to read until another run is complete, so it is asked for, once. Like a
   * night, it gives way to a run under other settings.
   */
  static Optional<Entry> replacing(long lostRun, Instant now, LogState state) {
    String key = "in place of run " + lostRun;
    return state.settings().nightly() != null
            && state.runs().unfinished().isEmpty()
            && state.runs().requestedAs(key).isEmpty()
        ? Optional.of(new Entry.RequestNight(state.coveredUntilMillis(), request(key, now, state)))
        : Optional.empty();
  }

  private static Entry.RequestRun request(String key, Instant now, LogState state) {
    // A leader of an earlier release would let the queue fill up, and then begin no night.
    Duration longest =
        state.roster().clusterVersion() >= Release.THIRD_VERSION
            ? OpenNights.DEADLINE
            : Settings.LONGEST_DEADLINE;
    // Overlapping runs hold up no later night, so they stay open for offices that are away.
    Duration open =
        state.settings().protocol().overlapsRuns()
            ? longest
            : Duration.ofSeconds(state.settings().deadlineSeconds());
    return new Entry.RequestRun(key, now.toEpochMilli(), now.plus(open).toEpochMilli());
  }
}
