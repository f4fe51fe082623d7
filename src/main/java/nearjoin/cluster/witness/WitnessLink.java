package nearjoin.cluster.witness;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import nearjoin.config.Timing;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/**
 * What an office knows of one of its witnesses. Its {@link WitnessClient} guards it.
 *
 * <pre>
 * IDLE     a report is sent    CALLING
 * CALLING  no answer in time   LATE
 * CALLING, LATE   an answer    IDLE
 * CALLING, LATE   a failure    RESTING
 * RESTING  a pause has passed  IDLE
 * </pre>
 */
final class WitnessLink {
  /** Asking the spare too soon costs only one report's bytes. */
  private static final long LEAST_LATE_NANOS = Duration.ofMillis(100).toNanos();

  private static final int LATE_AFTER_ROUND_TRIPS = 2;
  private static final int SMOOTHING = 8;

  private enum State {
    IDLE,
    CALLING,
    LATE,
    RESTING
  }

  private final String witness;
  private final Timing timing;
  private State state = State.IDLE;
  private long sentNanos;
  private long changeNanos;
  private long roundTripNanos;
  private @Nullable Long troubleNanos;
  private int failures;
  private int epoch;
  private int follows;

  /** On the witness's disk, by a receipt that still counts. */
  private @Nullable BranchPosition confirmed;

  /** Whether the receipts for the reports under way would count. */
  private boolean awaitsReceipt;

  private static final int MOST_IN_FLIGHT = Integer.getInteger("nearjoin.reportsInFlight", 1);

  /** When each was sent, oldest first. */
  private final SequencedMap<BranchPosition, Long> flights = new LinkedHashMap<>();

  WitnessLink(String witness, Timing timing) {
    this.witness = witness;
    this.timing = timing;
  }

  String witness() {
    return witness;
  }

  boolean holds(BranchPosition position) {
    return confirmed != null && BranchPosition.ORDER.compare(confirmed, position) >= 0;
  }

  boolean takes(BranchPosition position, long now) {
    return flights.isEmpty()
        ? state == State.IDLE
        : state == State.CALLING
            && confirmed != null
            && flights.size() < MOST_IN_FLIGHT
            && nanosUntilNext(now) <= 0
            && position.sequence() > flights.lastEntry().getKey().sequence();
  }

  private long nanosUntilNext(long now) {
    return sentNanos + roundTripNanos / MOST_IN_FLIGHT - now;
  }

  boolean isHopeful() {
    return state == State.IDLE || state == State.CALLING;
  }

  /** How long ago it last failed or was late, in nanoseconds. */
  long calm(long now) {
    return troubleNanos == null ? Long.MAX_VALUE : now - troubleNanos;
  }

  void noteTime(long now) {
    if (state == State.CALLING && now - changeNanos >= 0) {
      state = State.LATE;
      troubleNanos = now;
    } else if (state == State.RESTING && now - changeNanos >= 0) {
      state = State.IDLE;
    }
  }

  long nanosUntilChange(long now) {
    if (state == State.CALLING && flights.size() < MOST_IN_FLIGHT && nanosUntilNext(now) > 0) {
      return nanosUntilNext(now);
    }
    return state == State.CALLING || state == State.RESTING
        ? changeNanos - now
        : timing.pause().toNanos();
  }

  WitnessReport begin(BranchPosition position, long rosterVersion, long now) {
    state = State.CALLING;
    sentNanos = now;
    changeNanos = now + Math.max(LEAST_LATE_NANOS, LATE_AFTER_ROUND_TRIPS * roundTripNanos);
    awaitsReceipt = true;
    int tag =
        flights.isEmpty()
            ? follows
            : WitnessReport.tag(epoch, List.of(flights.lastEntry().getKey()));
    flights.put(WitnessReport.bare(position), now);
    return new WitnessReport(WitnessReport.bare(position), tag, rosterVersion);
  }

  void end(BranchPosition position, boolean answered, long now) {
    long sent = flights.getOrDefault(position, now);
    flights.remove(position);
    if (answered) {
      // One answer after a long pause says little about the next.
      long took = Math.min(now - sent, 2 * (changeNanos - sentNanos));
      roundTripNanos += (took - roundTripNanos) / SMOOTHING;
      state = flights.isEmpty() ? State.IDLE : State.CALLING;
      failures = 0;
    } else {
      state = State.RESTING;
      troubleNanos = now;
      // A broken connection is worth a second try at once.
      changeNanos = now + (failures == 0 ? 0 : timing.retries().pause(failures - 1).toNanos());
      failures++;
    }
  }

  void noteHeld(BranchPosition position) {
    if (holds(position)) {
      return;
    }
    follows = WitnessReport.tag(epoch, List.of(position));
    confirmed = awaitsReceipt ? position : null;
  }

  /** Call it only once the office has found them in its history. */
  void noteHolds(WitnessReceipt.HoldsOthers others) {
    epoch = others.epoch();
    follows = WitnessReport.tag(epoch, others.positions());
  }

  /** No receipt counts any more for a report that was sent before now. */
  void doubt() {
    confirmed = null;
    awaitsReceipt = false;
  }

  void compare(List<BranchPosition> held) {
    if (confirmed != null && !held.contains(confirmed)) {
      confirmed = null;
    }
  }
}
