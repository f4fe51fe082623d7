package nearjoin.verdicts.store;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * How large the next of many entries may be. The leader hears nothing from a follower while an
 * entry crosses their link, and steps down if that takes an election's timeout. So entries start
 * small, and grow only as far as the one before shows the links to allow.
 */
final class EntrySize {
  /** About a second for each follower at 128 kbit/s. */
  private static final int FIRST_BYTES = 16 << 10;

  private static final int LEAST_BYTES = 4 << 10;
  private static final int MOST_GROWTH = 4;

  /** A busy disk may take this long over an entry of any size. */
  private static final Duration LEAST_AIM = Duration.ofSeconds(1);

  private final Duration aim;
  private int bytes = FIRST_BYTES;

  /** No commit should take as long as the limit, which is at most the election's timeout. */
  EntrySize(Duration limit) {
    // A commit includes round trips, which would leave a shorter aim little time for the bytes.
    aim = Collections.max(List.of(LEAST_AIM, limit.multipliedBy(2).dividedBy(3)));
  }

  int bytes() {
    return bytes;
  }

  void noteCommit(Duration took) {
    double growth =
        Math.min(MOST_GROWTH, (double) aim.toNanos() / (double) Math.max(1, took.toNanos()));
    bytes = Math.clamp((long) (bytes * growth), LEAST_BYTES, VerdictStore.MOST_BATCH_BYTES);
  }
}
