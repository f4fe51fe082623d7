package nearjoin.records.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Where the log stood at recent moments, as stamps of {@link Touches}, by {@link System#nanoTime}.
 * It may count a write as earlier than it was, but never as later. Thread-safe.
 */
final class RecentSequences {
  static final Duration STEP = Duration.ofMillis(100);

  /** At least a quarter of an hour. */
  private static final int MAX_SAMPLES = 10_000;

  private record Sample(long nanos, long stamp) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  synchronized void beforeCommit(long nanos, long stamp) {
    if (samples.isEmpty() || nanos - samples.getLast().nanos >= STEP.toNanos()) {
      samples.addLast(new Sample(nanos, stamp));
      if (samples.size() > MAX_SAMPLES) {
        samples.removeFirst();
      }
    }
  }

  /** Empty if no commit is noted since. */
  synchronized OptionalLong at(long nanos) {
    return samples.stream()
        .filter(sample -> sample.nanos - nanos >= 0)
        .mapToLong(Sample::stamp)
        .findFirst();
  }
}
