package nearjoin.server.node.office;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.Panel;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.witness.Testimony;
import nearjoin.cluster.witness.WitnessClient;
import nearjoin.cluster.witness.WitnessReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.KnownRoster;
import org.jspecify.annotations.Nullable;

/**
 * Holds back each acknowledgement until other nodes have the office's position on their disks, so
 * that it is noticed if store and mirror both go back. {@link Witnessing} says which nodes.
 *
 * <p>Once a write has waited in vain, later ones are refused before they are saved. That ends when
 * the saved one is witnessed, which is tried in the background.
 */
public final class Acknowledgements implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Acknowledgements.class.getName());

  private final String office;
  private final RecordStore store;
  private final WriteGate gate;
  private final KnownRoster roster;
  private final PositionReporter runLog;
  private final WitnessClient witnesses;
  private final Duration longestWait;
  private volatile Witnessing witnessing;
  private boolean closed;
  private long answeredNanos = System.nanoTime();

  /** The write that has waited in vain, until it is witnessed. */
  private @Nullable BranchPosition refused;

  public Acknowledgements(
      NodeContext context,
      RecordStore store,
      WriteGate gate,
      KnownRoster roster,
      AnyVoter voters,
      CredentialCopy credentials,
      CopyKeeper copies) {
    office = context.office();
    this.store = store;
    this.gate = gate;
    this.roster = roster;
    longestWait = context.timing().witnessWait();
    witnessing = Witnessing.of(office, roster.get());
    runLog =
        new PositionReporter(
            context, store, gate, voters, copies, () -> witnessing().kind(), this::noteAnswer);
    witnesses =
        new WitnessClient(
            office,
            new WitnessedOffice(
                context.timing(), gate, roster, credentials, this::witnessing, this::noteAnswer),
            WitnessReport.Carrier.over(
                context.transport(), context.timing().briefPatience(), gate::noteReportByCall),
            context.timing());
    gate.witnessCheck().onInquiry(witnesses::compare);
    gate.onCheckIn(this::noteCheckIn);
    Testimony.OWN_POSITION.serve(
        new AuthorizingTransport(context.transport(), roster::requireMember),
        (_, _) -> checkedHead());
    runLog.start();
    witnesses.start();
  }

  /** Present while writes are refused for want of witnesses. */
  public Optional<NearjoinException> obstacle() {
    return unheardWitnesses().or(this::silentWitnesses);
  }

  private Optional<NearjoinException> unheardWitnesses() {
    Witnessing now = witnessing();
    return now.kind() == Witnessing.Kind.PANEL && gate.state() instanceof GateState.Open
        ? gate.witnessCheck().whyNoWrites(now.panel())
        : Optional.empty();
  }

  private synchronized Optional<NearjoinException> silentWitnesses() {
    if (refused != null && isWitnessed(refused)) {
      refused = null;
    }
    boolean cannotAsk =
        witnessing().kind() == Witnessing.Kind.PANEL && gate.state() instanceof GateState.Checking;
    return refused != null || cannotAsk ? Optional.of(refusal()) : Optional.empty();
  }

  /**
   * Returns once all that is saved by now is witnessed. So a repeated write that changes nothing
   * waits for its first copy. It throws if the office must acknowledge nothing.
   */
  public void awaitWitnessed() throws InterruptedException {
    boolean witnessed = await(gate.headToWitness());
    gate.requireOpen();
    if (!witnessed) {
      gate.noteUnwitnessed();
      throw unheardWitnesses().orElseGet(this::refusal);
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    witnesses.close();
    runLog.close();
  }

  private synchronized boolean await(BranchPosition written) throws InterruptedException {
    long start = System.nanoTime();
    if (witnessing().kind() == Witnessing.Kind.PANEL) {
      witnesses.wake();
    } else {
      runLog.wake();
    }
    while (!isWitnessed(written)) {
      if (closed) {
        throw new NearjoinException(ErrorCode.NOT_READY, office + " is stopping.");
      } else if (gate.obstacle().isPresent() || silentWitnesses().isPresent()) {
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

  private BranchPosition checkedHead() {
    if (gate.obstacle().isPresent() || !gate.witnessCheck().hasPassed()) {
      throw new NearjoinException(ErrorCode.NOT_READY, office + " has not checked its records.");
    }
    return gate.headToWitness();
  }

  private void noteCheckIn() {
    witnesses.wake();
    runLog.wake();
    noteAnswer();
  }

  private synchronized void noteAnswer() {
    answeredNanos = System.nanoTime();
    notifyAll();
  }

  /** The roster is read after the write, so that a change of witnesses hands the write over. */
  private boolean isWitnessed(BranchPosition written) {
    Witnessing now = witnessing();
    return switch (now.kind()) {
      case NOTHING -> true;
      case RUN_LOG -> runLog.hasLogged(written.sequence());
      case PANEL -> written.sequence() == 0 || isHeld(written, now.panel());
    };
  }

  private boolean isHeld(BranchPosition written, Panel panel) {
    boolean held = witnesses.isHeld(written, panel);
    if (held && panel.writeQuorumsMeet()) {
      store.noteWitnessed(written.sequence());
    } else if (held) {
      gate.noteHeldByMinority(written.sequence());
    }
    return held;
  }

  private Witnessing witnessing() {
    Roster now = roster.get();
    Witnessing known = witnessing;
    if (!known.roster().equals(now)) {
      known = Witnessing.of(office, now);
      witnessing = known;
    }
    return known;
  }

  private NearjoinException refusal() {
    Witnessing now = witnessing();
    boolean servesReads = gate.obstacle().or(gate::whyNoReads).isEmpty();
    String awaited;
    if (now.kind() != Witnessing.Kind.PANEL) {
      awaited = "the voters have logged its position";
    } else if (gate.state() instanceof GateState.Open) {
      awaited =
          "its position is with %d of its witnesses (no answer from %s)"
              .formatted(
                  now.panel().needed(),
                  String.join(", ", witnesses.lacking(gate.headToWitness(), now.panel())));
    } else {
      awaited = "the voters have told it its witnesses";
    }
    return new NearjoinException(
        ErrorCode.NOT_READY,
        "%s acknowledges no write until %s, since a loss would go unseen.%s"
            .formatted(office, awaited, servesReads ? " It still serves reads." : ""));
  }
}
