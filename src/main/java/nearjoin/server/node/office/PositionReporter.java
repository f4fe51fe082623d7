package nearjoin.server.node.office;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Standing;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.voter.PositionReport;

/**
 * Has the voters log how far this office has written. The writes that arrive during one call share
 * the next. An office that does not write sends nothing.
 */
final class PositionReporter implements AutoCloseable {
  private final NodeContext context;
  private final RecordStore store;
  private final WriteGate gate;
  private final AnyVoter voters;
  private final CopyKeeper copies;
  private final Runnable onAnswer;
  private final BackgroundTask task;
  private final Semaphore writes = new Semaphore(0);
  private final Duration rest;

  /** {@code onAnswer} runs after each answer of a voter's has taken effect. */
  PositionReporter(
      NodeContext context,
      RecordStore store,
      WriteGate gate,
      AnyVoter voters,
      CopyKeeper copies,
      Runnable onAnswer) {
    this.copies = copies;
    this.context = context;
    this.store = store;
    this.gate = gate;
    this.voters = voters;
    this.onAnswer = onAnswer;
    rest = context.timing().patience().dividedBy(10);
    task =
        new BackgroundTask(
            context.office() + " reports its position", context.timing(), this::reportForEver);
  }

  void start() {
    task.start();
  }

  void wake() {
    writes.release();
  }

  boolean hasLogged(long sequence) {
    var logged = gate.logged();
    return sequence <= (logged == null ? 0 : logged.sequence());
  }

  @Override
  public void close() {
    task.close();
  }

  /** It does not return between reports, since the task would then rest while writes wait. */
  private boolean reportForEver() throws InterruptedException {
    int failures = 0;
    while (!Thread.interrupted()) {
      writes.drainPermits();
      if (!isDue()) {
        onAnswer.run();
        var _ = writes.tryAcquire(rest.toNanos(), TimeUnit.NANOSECONDS);
      } else if (tryToReport()) {
        failures = 0;
        onAnswer.run();
      } else {
        Thread.sleep(context.timing().retries().pause(failures++));
      }
    }
    throw new InterruptedException();
  }

  private boolean isDue() {
    return gate.obstacle().isEmpty() && !hasLogged(store.position().sequence());
  }

  private boolean tryToReport() throws InterruptedException {
    try {
      if (!gate.isStillOpen(rest.dividedBy(3)) || (!gate.mayOweLosses() && report())) {
        return true;
      }
      if (gate.obstacle().isEmpty()) {
        gate.checkIn();
        onAnswer.run();
      }
      return !isDue() || report();
    } catch (NearjoinException _) {
      // The voters may refuse because the office is no member, which only a check-in shows.
      gate.checkInSoon();
      return false;
    }
  }

  private boolean report() throws InterruptedException {
    PositionReport report = gate.reportOf(store.head());
    ByteReader in =
        new ByteReader(voters.askHedged(voter -> report.sendTo(voter, context), rest.dividedBy(3)));
    boolean logged = in.flag();
    if (logged) {
      gate.noteLogged(report.position().position());
      copies.compare(Standing.read(in));
    } else {
      onAnswer.run();
      copies.noteRefusal(Standing.read(in));
    }
    return logged;
  }
}
