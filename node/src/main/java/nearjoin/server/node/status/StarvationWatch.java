package nearjoin.server.node.status;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Notices a process that seldom gets to run, by how late a sleeping thread wakes. A machine that is
 * merely busy wakes it in time, however large the node's own work is.
 */
public final class StarvationWatch implements AutoCloseable {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Duration WINDOW = Duration.ofSeconds(15);

  /** One long pause, or a step of the clock, says nothing of the speed. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(3);

  private static final int STARVED_PERCENT = 70;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("starvation watch").daemon().factory());

  private long lastMillis;
  private long lastCollections;
  private long watchedMillis;
  private long lateMillis;
  private volatile int latePercent;

  StarvationWatch() {}

  public static StarvationWatch start(InstantSource clock) {
    StarvationWatch watch = new StarvationWatch();
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    Runnable tick =
        () ->
            watch.tick(
                clock.millis(),
                collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum());
    var _ = watch.thread.scheduleWithFixedDelay(tick, 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
    return watch;
  }

  /** For how much of the last window it stood still. Empty unless that was most of it. */
  public Optional<Integer> percent() {
    return Optional.of(latePercent).filter(it -> it >= STARVED_PERCENT);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  /** A gap with a collection in it is left out, since a large cell has those on any machine. */
  void tick(long nowMillis, long collections) {
    if (collections == lastCollections) {
      long gap = Math.clamp(nowMillis - lastMillis, TICK.toMillis(), LONGEST_GAP.toMillis());
      watchedMillis += gap;
      lateMillis += gap - TICK.toMillis();
    }
    lastMillis = nowMillis;
    lastCollections = collections;
    if (watchedMillis >= WINDOW.toMillis()) {
      latePercent = (int) (100 * lateMillis / watchedMillis);
      watchedMillis = 0;
      lateMillis = 0;
    }
  }
}
