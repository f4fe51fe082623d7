package nearjoin.server.node.context;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.config.Timing;

/**
 * Counts the times that this process has stood still. It cannot tell a pause from its return to a
 * snapshot of its memory, so after each it knows no more of its disks than after a start.
 */
public final class PauseWatch implements AutoCloseable {
  /** Less than it takes to write after a snapshot, and then to go back to it. */
  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(10);

  private static final Duration TICK = Duration.ofSeconds(1);

  private final InstantSource clock;
  private final Duration longestGap;
  private final BackgroundTask ticking;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private Instant lastLook;
  private Instant runningSince;
  private int pauses;
  private int told;

  /** A wall clock, since a machine's other clock stands still with it. */
  public PauseWatch(InstantSource clock, Timing timing) {
    this.clock = clock;
    longestGap = SHORTEST_PAUSE.plus(timing.pause());
    lastLook = clock.instant();
    runningSince = lastLook;
    ticking = new BackgroundTask("watches for pauses", timing, this::tick);
    ticking.start();
  }

  /** It includes a pause that has only just ended. */
  public synchronized int count() {
    Instant now = clock.instant();
    if (Duration.between(lastLook, now).abs().compareTo(longestGap) > 0) {
      pauses++;
      runningSince = now;
    }
    lastLook = now;
    return pauses;
  }

  /** It differs between two processes that were resumed from one snapshot. */
  public synchronized Instant runningSince() {
    var _ = count();
    return runningSince;
  }

  /** It runs soon after each pause. */
  public void onPause(Runnable action) {
    listeners.add(action);
  }

  @Override
  public void close() {
    ticking.close();
  }

  private boolean tick() throws InterruptedException {
    int now = count();
    if (now != told) {
      told = now;
      listeners.forEach(Runnable::run);
    }
    ticking.rest(TICK);
    return false;
  }
}
