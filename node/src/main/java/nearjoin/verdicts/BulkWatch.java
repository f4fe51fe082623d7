package nearjoin.verdicts;

import java.time.Duration;
import java.util.function.LongSupplier;
import nearjoin.cluster.log.VerdictLog;
import nearjoin.verdicts.model.VerdictEvent;

/**
 * Tells whether an auditor's bulk verdict is still arriving. Filing it and recording its digests
 * move several times its bytes over the same links, so the leader leaves both until it has.
 */
final class BulkWatch {
  /** The smallest entry of a bulk verdict has more. */
  private static final int JUDGEMENTS_IN_A_BULK = 16;

  private final Duration quiet;
  private final LongSupplier nanos;
  private long serial = -1;
  private long endsAtNanos;

  /** Takes a time within which the next entry of a bulk verdict comes. */
  BulkWatch(Duration quiet, LongSupplier nanos) {
    this.quiet = quiet;
    this.nanos = nanos;
    endsAtNanos = nanos.getAsLong();
  }

  synchronized boolean isArriving(VerdictLog.Head head) {
    long now = nanos.getAsLong();
    if (head.serial() > serial) {
      long judgements =
          head.recent().stream()
              .skip(Math.max(0, serial - head.flushedUpTo()))
              .filter(it -> VerdictEvent.decode(it).kind() == VerdictEvent.Kind.GIVEN)
              .count();
      endsAtNanos =
          serial >= 0 && judgements >= JUDGEMENTS_IN_A_BULK ? now + quiet.toNanos() : endsAtNanos;
      serial = head.serial();
    }
    return now - endsAtNanos < 0;
  }
}
