package nearjoin.server.api.records;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits how many records each credential checks, since every answer may reveal other offices' ids.
 * It is the generic cell rate algorithm. Safe for many threads.
 */
final class CheckAllowance {
  static final int PER_SECOND = 100;
  static final int BURST = 1000;

  private static final long NANOS_EACH = Duration.ofSeconds(1).toNanos() / PER_SECOND;

  private final LongSupplier nanoTime;

  /** By credential, when all that it has checked will have been earned back. */
  private final Map<String, Long> paidOffNanos = new HashMap<>();

  CheckAllowance(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Zero if the records may be checked now. Otherwise none counts, and this is the wait. */
  synchronized Duration take(String credential, int records) {
    long now = nanoTime.getAsLong();
    long owed =
        Math.max(0, paidOffNanos.getOrDefault(credential, now) - now) + records * NANOS_EACH;
    if (owed > BURST * NANOS_EACH) {
      return Duration.ofNanos(owed - BURST * NANOS_EACH);
    }
    paidOffNanos.put(credential, now + owed);
    return Duration.ZERO;
  }
}
