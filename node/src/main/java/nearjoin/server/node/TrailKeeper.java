package nearjoin.server.node;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.TrailIds;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.TrailReport;
import nearjoin.server.trail.AuditTrail;
import nearjoin.server.trail.TrailId;

/**
 * Makes the trail's copies equal at the start and after a gap, as soon as both disks work. It also
 * asks the voters, after each start and change of the roster, whether this office has had another
 * trail, or a longer one. A restored backup comes with a new roster, and may know of one.
 */
final class TrailKeeper implements AutoCloseable {
  private static final String FOLDER = "trail";

  /** A report of growth is an entry of the run log, so a busy node makes only one in this time. */
  private static final Duration REPORT_INTERVAL = Duration.ofMinutes(10);

  private static final int REPORTS_IN_A_BURST = 20;

  private final KnownRoster roster;
  private final AnyVoter voters;
  private final BackgroundTask task;
  private final BackgroundTask reporting;
  private final BackgroundTask growing;
  private final AuditTrail trail;
  private final Lock asking = new ReentrantLock();

  /** Guarded by {@link #asking}. */
  private final TrailId id;

  private final AtomicLong calls = new AtomicLong();

  /** Begins at -1 if the process before may have left calls unreported. */
  private long callsReported;

  private long nextReportNanos = System.nanoTime() - burstNanos();

  TrailKeeper(NodeContext context, KnownRoster roster, AnyVoter voters) {
    this.roster = roster;
    this.voters = voters;
    String self = context.transport().self();
    Path folder = context.data().resolve(FOLDER);
    Path mirror = context.mirror().resolve(FOLDER);
    task = new BackgroundTask(self + " keeps the trail", context.timing(), this::catchUp);
    reporting = new BackgroundTask(self + " reports its trail", context.timing(), this::report);
    growing =
        new BackgroundTask(
            self + " reports its trail's growth", context.timing(), this::reportGrowth);
    trail = new AuditTrail(folder, mirror, task::wake);
    id = new TrailId(trail, List.of(folder, mirror));
    callsReported = Files.exists(folder) || Files.exists(mirror) ? -1 : 0;
    trail.onCall(
        () -> {
          calls.incrementAndGet();
          growing.wake();
        });
    roster.onChange(reporting::wake);
    growing.start();
    task.start();
    reporting.start();
  }

  AuditTrail trail() {
    return trail;
  }

  Optional<String> problem() {
    return Optional.ofNullable(task.lastError());
  }

  @Override
  public void close() {
    growing.close();
    reporting.close();
    task.close();
  }

  private boolean catchUp() {
    return trail.catchUp();
  }

  private boolean isKnownToVoters() {
    return roster.get().clusterVersion() >= Release.THIRD_VERSION && !roster.excludesThisOffice();
  }

  private boolean report() throws InterruptedException {
    if (isKnownToVoters()) {
      compare();
      growing.wake();
    }
    trail.noteCompared();
    return true;
  }

  private boolean reportGrowth() throws InterruptedException {
    if (calls.get() != callsReported && isKnownToVoters() && TrailIds.countUpIn(roster.get())) {
      Thread.sleep(Duration.ofNanos(nextReportNanos - System.nanoTime()));
      long covered = calls.get();
      countUp();
      callsReported = covered;
      nextReportNanos =
          Math.max(nextReportNanos, System.nanoTime() - burstNanos()) + REPORT_INTERVAL.toNanos();
    }
    return true;
  }

  private void countUp() throws InterruptedException {
    asking.lockInterruptibly();
    try {
      compare();
      id.countUp();
      compare();
    } finally {
      asking.unlock();
    }
  }

  private void compare() throws InterruptedException {
    asking.lockInterruptibly();
    try {
      if (roster.get().clusterVersion() >= Release.FOURTH_VERSION
          && id.isUnsaved()
          && voters.askEachOnce(TrailReport.IS_FORGOTTEN, NOTHING)) {
        id.beginWithGap();
      }
      id.adopt(voters.askEachOnce(TrailReport.CALL, id.get()));
    } finally {
      asking.unlock();
    }
  }

  private static long burstNanos() {
    return REPORTS_IN_A_BURST * REPORT_INTERVAL.toNanos();
  }
}
