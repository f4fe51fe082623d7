package nearjoin.server.node.office;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.AnyVoter;

/**
 * Holds back each acknowledgement until other nodes have the office's position on their disks, so
 * that it is noticed if store and mirror both go back.
 *
 * <p>Once a write has waited in vain, later ones are refused before they are saved. That ends when
 * the saved one is witnessed, which is tried in the background.
 */
public final class Acknowledgements implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Acknowledgements.class.getName());
  private static final Duration SHORTEST_WAIT = Duration.ofSeconds(3);

  private final String office;
  private final RecordStore store;
  private final WriteGate gate;
  private final PositionReporter runLog;
  private final Duration longestWait;
  private long answeredNanos = System.nanoTime();

  /** The last write that has waited in vain. */
  private volatile long refused;

  public Acknowledgements(
      NodeContext context, RecordStore store, WriteGate gate, AnyVoter voters, CopyKeeper copies) {
    office = context.office();
    this.store = store;
    this.gate = gate;
    longestWait =
        Collections.max(List.of(SHORTEST_WAIT, context.timing().patience().dividedBy(10)));
    runLog = new PositionReporter(context, store, gate, voters, copies, this::noteAnswer);
    runLog.start();
  }

  /** Present while writes are refused for want of witnesses. Reads are still served. */
  public Optional<NearjoinException> obstacle() {
    return refused == 0 || isWitnessed(refused) ? Optional.empty() : Optional.of(refusal());
  }

  /**
   * Returns once all that is saved by now is witnessed. So a repeated write that changes nothing
   * waits for its first copy. It throws if the office must acknowledge nothing.
   */
  public void awaitWitnessed() throws InterruptedException {
    long written = store.position().sequence();
    runLog.wake();
    boolean witnessed = await(written);
    gate.requireOpen();
    if (!witnessed) {
      gate.noteUnwitnessed();
      throw refusal();
    }
  }

  @Override
  public void close() {
    runLog.close();
  }

  private synchronized boolean await(long written) throws InterruptedException {
    long start = System.nanoTime();
    while (!isWitnessed(written)) {
      if (gate.obstacle().isPresent() || obstacle().isPresent()) {
        return false;
      } else if (nanosLeft(start) <= 0) {
        LOG.log(System.Logger.Level.WARNING, refusal().getMessage());
        refused = written;
        notifyAll();
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, nanosLeft(start));
    }
    return true;
  }

  /** A node that answers is within reach, even if it takes several calls. So the wait goes on. */
  private long nanosLeft(long start) {
    long extension = Math.clamp(answeredNanos - start, 0, 2 * longestWait.toNanos());
    return start + extension + longestWait.toNanos() - System.nanoTime();
  }

  private synchronized void noteAnswer() {
    answeredNanos = System.nanoTime();
    notifyAll();
  }

  private boolean isWitnessed(long written) {
    return runLog.hasLogged(written);
  }

  private NearjoinException refusal() {
    return new NearjoinException(
        ErrorCode.NOT_READY,
        ("%s acknowledges no write until the voters have logged its position, since a loss would go"
                + " unseen. It still serves reads.")
            .formatted(office));
  }
}
