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
  private final Map<Long, Long> firstSeenNanos = new HashMap<>();

  Deadlines(InstantSource clock) {
    this.clock = clock;
  }

  List<RunReport> overdue(List<RunReport> unfinished) {
    firstSeenNanos.keySet().retainAll(unfinished.stream().map(RunReport::run).toList());
    return unfinished.stream().filter(this::isOverdue).toList();
  }

  private boolean isOverdue(RunReport run) {
    long now = System.nanoTime();
    Duration seenFor = Duration.ofNanos(now - firstSeenNanos.computeIfAbsent(run.run(), _ -> now));
    return clock.millis() >= run.deadlineAtMillis()
        || seenFor.toMillis() >= run.deadlineAtMillis() - run.requestedAtMillis();
  }
}
