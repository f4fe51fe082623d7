package nearjoin.server.node.office;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.voter.PositionReport;

/**
 * Has the voters log how far this office has written. The writes that arrive during one call share
 * the next. An office that does not write sends nothing.
 *
 * <p>An office that has witnesses does this only after a change of them. Its logged position then
 * covers all that the former ones hold, so it releases them.
 */
final class PositionReporter implements AutoCloseable {
  private final NodeContext context;
  private final RecordStore store;
  private final WriteGate gate;
  private final AnyVoter voters;
  private final CopyKeeper copies;
  private final Supplier<Witnessing.Kind> awaited;
  private final Runnable onAnswer;
  private final BackgroundTask task;
  private final Semaphore writes = new Semaphore(0);
  private final Duration rest;

  /** When a position that no write waits for may next be logged. */
  private long unawaitedNanos = System.nanoTime();

  /** {@code onAnswer} runs after each answer of a voter's has taken effect. */
  PositionReporter(
      NodeContext context,
      RecordStore store,
      WriteGate gate,
      AnyVoter voters,
      CopyKeeper copies,
      Supplier<Witnessing.Kind> awaited,
      Runnable onAnswer) {
    this.awaited = awaited;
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
        var _ = writes.tryAcquire(rest.toNanos(), TimeUnit.NANOSECONDS);
      } else if (tryToReport()) {
        failures = 0;
        unawaitedNanos = System.nanoTime() + context.timing().patience().multipliedBy(2).toNanos();
        onAnswer.run();
      } else {
        Thread.sleep(context.timing().retries().pause(failures++));
      }
    }
    throw new InterruptedException();
  }

  private boolean isDue() {
    boolean wanted =
        switch (awaited.get()) {
          case RUN_LOG -> true;
          case NOTHING -> System.nanoTime() - unawaitedNanos >= 0;
          case PANEL -> false;
        };
    return gate.obstacle().isEmpty()
        && (gate.witnessCheck().releaseDue().isPresent()
            || (wanted && !hasLogged(store.position().sequence())));
  }

  private boolean tryToReport() throws InterruptedException {
    // Read first: all that the former witnesses were told is saved by then.
    OptionalLong release = gate.witnessCheck().releaseDue();
    try {
      gate.noteReportByCall();
      if (!gate.isStillOpen(rest.dividedBy(3))) {
        return true;
      }
      boolean logged = log(store.position().sequence());
      if (logged && release.isPresent()) {
        if (!voters.askEachOnce(PositionReport.RELEASE_WITNESSES, release.getAsLong())) {
          gate.checkInSoon();
        }
        gate.witnessCheck().noteReleased(release);
      }
      return logged || gate.obstacle().isPresent();
    } catch (NearjoinException _) {
      // The voters may refuse because the office is no member, which only a check-in shows.
      gate.checkInSoon();
      return false;
    }
  }

  private boolean log(long written) throws InterruptedException {
    if (hasLogged(written) || (!gate.mayOweLosses() && report())) {
      return true;
    } else if (gate.obstacle().isEmpty()) {
      gate.checkIn();
    }
    return gate.obstacle().isEmpty() && (hasLogged(written) || report());
  }

  private boolean report() throws InterruptedException {
    PositionReport report = gate.reportOf(store.head());
    ByteReader in =
        new ByteReader(voters.askHedged(voter -> report.sendTo(voter, context), rest.dividedBy(3)));
    boolean logged = in.flag();
    if (logged) {
      gate.noteLogged(report.position().position());
      copies.compare(CopyVersions.read(in));
    } else {
      onAnswer.run();
      copies.noteRefusal(CopyVersions.read(in));
    }
    return logged;
  }
}
