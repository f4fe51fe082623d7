package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.log.RunReport;

/**
 * Finds the runs that are out of time. A clock that was ahead sets a deadline that is too late, and
 * a stuck run would hold up every night until then. So a run is also timed from when it is first
 * seen, on a clock that cannot be set.
 */
final class Deadlines {
  private final InstantSource clock;
  private final MedianClock median;
  private final Map<Long, Long> firstSeenNanos = new HashMap<>();

  Deadlines(InstantSource clock, MedianClock median) {
    this.median = median;
    this.clock = clock;
  }

  List<RunReport> overdue(List<RunReport> unfinished) throws InterruptedException {
    firstSeenNanos.keySet().retainAll(unfinished.stream().map(RunReport::run).toList());
    long own = clock.millis();
    boolean due = unfinished.stream().anyMatch(run -> own >= run.deadlineAtMillis());
    // The others are asked only if this clock would fail a run, and must then agree.
    long agreed = due ? Math.min(own, medianMillis(unfinished)) : own;
    return unfinished.stream().filter(run -> isOverdue(run, agreed)).toList();
  }

  private long medianMillis(List<RunReport> unfinished) throws InterruptedException {
    long assumed = median.now().toEpochMilli();
    if (unfinished.stream().noneMatch(run -> assumed >= run.deadlineAtMillis())) {
      return assumed;
    }
    median.compare();
    return median.now().toEpochMilli();
  }

  private boolean isOverdue(RunReport run, long nowMillis) {
    long now = System.nanoTime();
    Duration seenFor = Duration.ofNanos(now - firstSeenNanos.computeIfAbsent(run.run(), _ -> now));
    return nowMillis >= run.deadlineAtMillis()
        || seenFor.toMillis() >= run.deadlineAtMillis() - run.requestedAtMillis();
  }
}
