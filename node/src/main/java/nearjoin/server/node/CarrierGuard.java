package nearjoin.server.node;

import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;
import nearjoin.cluster.log.BackgroundTask;

/**
 * Lends the JVM more carriers while no virtual thread gets a turn.
 *
 * <p>A virtual thread keeps its carrier while it waits for a class to load. Loading from a jar
 * takes the {@link java.lang.ref.Cleaner}'s lock, which JDK 25 may have promised to a virtual
 * thread that waits for a carrier. If all carriers then wait for classes, nothing would ever move
 * again.
 */
final class CarrierGuard implements AutoCloseable {
  static final Duration STALL = Duration.ofSeconds(10);

  private static final System.Logger LOG = System.getLogger(CarrierGuard.class.getName());

  /** The size of the JDK's pool. */
  private static final int MOST_CARRIERS = 256;

  private static final int FIRST_LOAN = 16;

  /** The pool starts a carrier only when work comes to an empty queue, or fills one. */
  private static final int PROBES_THAT_FILL_A_QUEUE = 2048;

  private final Duration stall;
  private final Thread thread;

  CarrierGuard(Duration stall) {
    this.stall = stall;
    thread = Thread.ofPlatform().name("carrier guard").daemon().unstarted(this::watch);
    thread.start();
  }

  @Override
  public void close() {
    BackgroundTask.stop(thread);
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(stall);
        // New carriers may just take up more threads that wait for the same class.
        int wanted = FIRST_LOAN;
        while (!probe().join(stall)) {
          lend(wanted);
          wanted = Math.min(4 * wanted, MOST_CARRIERS);
        }
      }
    } catch (InterruptedException e) {
      // Closed.
    }
  }

  /** Uses only the JDK's own classes, since those in jars may be out of reach. */
  private void lend(int wanted) throws InterruptedException {
    int lent = addCarriers(wanted);
    try {
      for (int i = 0; i < PROBES_THAT_FILL_A_QUEUE; i++) {
        probe();
      }
      Thread.sleep(stall);
    } finally {
      addCarriers(-lent);
    }
    // On a thread of its own, because a logger may load classes.
    Thread.startVirtualThread(
        () -> LOG.log(Level.WARNING, "Virtual threads stood still, and were lent more carriers."));
  }

  private static Thread probe() {
    return Thread.startVirtualThread(Thread::onSpinWait);
  }

  /** Returns how many were added. Nodes that share a JVM share its carriers. */
  private static synchronized int addCarriers(int wanted) {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int carriers = scheduler.getParallelism();
    int added = Math.min(wanted, Math.max(0, MOST_CARRIERS - carriers));
    scheduler.setParallelism(carriers + added);
    return added;
  }
}
