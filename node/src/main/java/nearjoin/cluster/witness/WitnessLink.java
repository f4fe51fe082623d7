package nearjoin.cluster.witness;

import java.time.Duration;
import java.util.List;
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

  /** Whether the receipt for the report under way would count. */
  private boolean awaitsReceipt;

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

  boolean isIdle() {
    return state == State.IDLE;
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
    return state == State.CALLING || state == State.RESTING
        ? changeNanos - now
        : timing.pause().toNanos();
  }

  WitnessReport begin(BranchPosition position, long rosterVersion, long now) {
    state = State.CALLING;
    sentNanos = now;
    changeNanos = now + Math.max(LEAST_LATE_NANOS, LATE_AFTER_ROUND_TRIPS * roundTripNanos);
    awaitsReceipt = true;
    return new WitnessReport(WitnessReport.bare(position), follows, rosterVersion);
  }

  void end(boolean answered, long now) {
    if (answered) {
      // One answer after a long pause says little about the next.
      long took = Math.min(now - sentNanos, 2 * (changeNanos - sentNanos));
      roundTripNanos += (took - roundTripNanos) / SMOOTHING;
      state = State.IDLE;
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
