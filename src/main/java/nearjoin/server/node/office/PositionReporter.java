package nearjoin.server.node.office;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Standing;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.voter.PositionReport;

/**
 * Tells the voters how far this office has written, before the writes are acknowledged, so that it
 * is noticed if store and mirror both go back. The writes that arrive during one call share the
 * next. An office that does not write sends nothing.
 *
 * <p>An office that is cut off must go on working. So once a write has waited in vain, none waits
 * until the voters have caught up.
 */
public final class PositionReporter implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(PositionReporter.class.getName());

  private final NodeContext context;
  private final RecordStore store;
  private final WriteGate gate;
  private final AnyVoter voters;
  private final CopyKeeper copies;
  private final BackgroundTask task;
  private final Semaphore writes = new Semaphore(0);
  private final Duration longestWait;
  private boolean cutOff;
  private volatile long answeredNanos = System.nanoTime();

  /** A voter of release 0.4.0 gathers reports for longer than a write can wait. */
  private volatile boolean voterGathers;

  public PositionReporter(
      NodeContext context, RecordStore store, WriteGate gate, AnyVoter voters, CopyKeeper copies) {
    this.copies = copies;
    this.context = context;
    this.store = store;
    this.gate = gate;
    this.voters = voters;
    longestWait = context.timing().patience().dividedBy(10);
    task =
        new BackgroundTask(
            context.office() + " reports its position", context.timing(), this::reportForEver);
    task.start();
  }

  /**
   * Returns once the run log covers all that is saved by now, or the voters are out of reach.
   * Throws if they have shown meanwhile that this office must acknowledge nothing.
   */
  public void awaitReported() throws InterruptedException {
    long written = store.position().sequence();
    writes.release();
    awaitLogged(written);
    gate.requireOpen();
  }

  @Override
  public void close() {
    task.close();
  }

  private synchronized void awaitLogged(long written) throws InterruptedException {
    long start = System.nanoTime();
    while (!cutOff && !voterGathers && isUnreported(written)) {
      TimeUnit.NANOSECONDS.timedWait(this, nanosLeft(start));
      if (nanosLeft(start) <= 0 && !cutOff && isUnreported(written)) {
        LOG.log(
            System.Logger.Level.WARNING,
            "No voter confirms the writes of {0}. Until one does, their loss would go unseen.",
            context.office());
        gate.noteUnconfirmed();
        cutOff = true;
        notifyAll();
      }
    }
  }

  /**
   * A voter that answers is within reach, even if it takes several calls. So the wait begins anew.
   */
  private long nanosLeft(long start) {
    long extension = Math.clamp(answeredNanos - start, 0, 2 * longestWait.toNanos());
    return start + extension + longestWait.toNanos() - System.nanoTime();
  }

  /** It does not return between reports, since the task would then rest while writes wait. */
  private boolean reportForEver() throws InterruptedException {
    int failures = 0;
    while (!Thread.interrupted()) {
      writes.drainPermits();
      if (!isUnreported(store.position().sequence())) {
        noteCaughtUp();
        var _ = writes.tryAcquire(longestWait.toNanos(), TimeUnit.NANOSECONDS);
      } else if (tryToReport()) {
        failures = 0;
        noteCaughtUp();
      } else {
        Thread.sleep(context.timing().retries().pause(failures++));
      }
    }
    throw new InterruptedException();
  }

  private synchronized void noteCaughtUp() {
    cutOff = false;
    notifyAll();
  }

  private boolean isUnreported(long written) {
    Position logged = gate.logged();
    return gate.obstacle().isEmpty() && written > (logged == null ? 0 : logged.sequence());
  }

  private boolean tryToReport() throws InterruptedException {
    try {
      if (!gate.isStillOpen(longestWait.dividedBy(3)) || (!gate.mayOweLosses() && report())) {
        return true;
      }
      if (gate.obstacle().isEmpty()) {
        gate.checkIn();
        answeredNanos = System.nanoTime();
      }
      return !isUnreported(store.position().sequence()) || report();
    } catch (NearjoinException _) {
      // The voters may refuse because the office is no member, which only a check-in shows.
      gate.checkInSoon();
      return false;
    }
  }

  private boolean report() throws InterruptedException {
    int follows = Entry.ReportPositions.tag(gate.logged());
    PositionReport report = new PositionReport(store.position(), follows, copies.rosterVersion());
    ByteReader in =
        new ByteReader(
            voters.askHedged(voter -> report.sendTo(voter, context), longestWait.dividedBy(3)));
    answeredNanos = System.nanoTime();
    boolean logged = in.flag();
    voterGathers = in.remaining() == 0;
    if (logged) {
      gate.noteLogged(report.position());
      copies.compare(voterGathers ? null : Standing.read(in));
    } else if (!voterGathers) {
      copies.noteRefusal(Standing.read(in));
    }
    return logged;
  }
}
