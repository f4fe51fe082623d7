package nearjoin.server.node.office;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import nearjoin.cluster.coordinator.OfficeCalls;
import nearjoin.cluster.coordinator.OfficeCalls.Cutoff;
import nearjoin.cluster.coordinator.OfficeCalls.CutoffRequest;
import nearjoin.cluster.coordinator.PublicationNotice;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.entities.HeldIds;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.resultstore.FieldDigests;
import nearjoin.cluster.resultstore.Legibilities;
import nearjoin.cluster.resultstore.TokenDigests;
import nearjoin.cluster.resultstore.TokenHashes;
import nearjoin.cluster.witness.Evidence;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.net.transport.Transport;
import nearjoin.records.sources.ColumnProfile;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeCalls;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.search.OfficeSearch;
import nearjoin.server.search.SearchRequest;
import nearjoin.server.trail.AuditTrail;
import org.jspecify.annotations.Nullable;

/** An office's answers to the voters. */
public final class OfficeRpcHandlers {
  private static final System.Logger LOG = System.getLogger(OfficeRpcHandlers.class.getName());

  private final String office;
  private final RecordStore store;
  private final WriteGate gate;
  private final KnownRoster roster;
  private final CredentialCopy credentials;
  private final TrafficMeter meter;
  private final CutoffMemory memory;
  private final AnnouncedRuns announced;
  private final OfficeInputs inputs;
  private final AuditTrail trail;
  private final OfficeSearch search;
  private final AtomicReference<@Nullable Position> oldestKept = new AtomicReference<>();

  public OfficeRpcHandlers(
      NodeContext context,
      RecordStore store,
      WriteGate gate,
      KnownRoster roster,
      CredentialCopy credentials,
      TrafficMeter meter,
      OfficeInputs inputs,
      AuditTrail trail) {
    office = context.office();
    memory = new CutoffMemory(context);
    announced = new AnnouncedRuns(context);
    roster.onChange(
        () -> {
          if (roster.excludesThisOffice()) {
            announced.noteRetired();
          }
        });
    this.store = store;
    this.gate = gate;
    this.roster = roster;
    this.credentials = credentials;
    this.meter = meter;
    this.inputs = inputs;
    this.trail = trail;
    search =
        new OfficeSearch(
            cutoff -> RecordsAtCutoff.snapshotOf(office, store, cutoff),
            Runtime.getRuntime().maxMemory() / 8);
  }

  public void serve(Transport voters, Transport members) {
    OfficeCalls.CUTOFF.serve(voters, (_, request) -> cutoff(request));

    OfficeCalls.TRAFFIC.serve(voters, (_, question) -> endRun(question));
    OfficeCalls.SENDERS.serve(voters, (_, run) -> meter.sendersIn(run));
    OfficeCalls.serveRosters(voters, roster, (_, offered) -> adopt(offered));
    RecordsAtCutoff.CALL.serve(voters, (_, request) -> records(request));
    voters.serve(SearchRequest.ROUTE, (_, question) -> search(question));
    TokenDigests.CALL.serve(voters, (_, question) -> tokenDigests(question));
    ProfileRequest.CALL.serve(voters, (_, request) -> profile(request));
    HeldIds.CALL.serve(voters, (_, question) -> heldIds(question));
    Legibilities.CALL.serve(voters, (_, question) -> legibilities(question));
    FieldDigests.CALL.serve(voters, (_, question) -> fieldDigests(question));
    TokenHashes.CALL.serve(voters, (_, question) -> tokenHashes(question));
    voters.serve(
        PublicationNotice.ROUTE, (_, notice) -> announced.note(PublicationNotice.decode(notice)));
    // An office that has lost its roster may not know the voters.
    NodeCalls.SEEN_RUNS.serve(members, (_, doubt) -> announced.answer(doubt, memory.lastRun()));
    NodeCalls.GIVE_UP_ON.serve(voters, (_, request) -> giveUp(request));
  }

  private Cutoff cutoff(CutoffRequest request) {
    meter.mark(request.run());
    long rosterVersion = roster.get().version();

    credentials.compare(request.credentials());
    Evidence witnessed = Objects.requireNonNullElse(request.witnessed(), Evidence.NONE);
    gate.requireHistory(request.logged(), request.displaced(), witnessed.positions());
    if (!roster.former().isEmpty()) {
      gate.checkInSoon();
      throw new NearjoinException(
          ErrorCode.NOT_READY, office + " has yet to show the voters its former roster.");
    }
    gate.requireIntroduced();
    gate.witnessCheck().requireEnough(witnessed);
    inputs.sources().requireFresh();
    // Until the store may have branches, only the hashes that retention drops can show a loss.
    oldestKept.set(
        roster.get().clusterVersion() >= Release.THIRD_VERSION ? request.oldestKept() : null);
    Position position = memory.give(request, store).orElse(null);
    InputReport input =
        position == null
            ? null
            : inputs.reportAt(
                request.run(), position, request.settings(), roster.get().clusterVersion());
    return new Cutoff(
        position == null ? null : store.withBranch(position),
        memory.lastRun(),
        rosterVersion,
        input,
        request.witnessed() != null);
  }

  private ColumnProfile profile(ProfileRequest request) throws InterruptedException {
    gate.requireOpen();
    return Parallel.onPlatformThread(() -> request.answer(inputs.columns()));
  }

  /** The byte count comes last in a run, so it is the time to drop dead versions. */
  private TrafficMeter.Reading endRun(TrafficMeter.Question question) {
    Position kept = oldestKept.getAndSet(null);
    if (kept != null) {
      // A platform thread, since a compaction computes for long.
      Thread.ofPlatform().daemon().start(() -> retainFrom(kept));
    }
    return meter.read(question);
  }

  private void retainFrom(Position kept) {
    try {
      store.retainFrom(kept);
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "Dead versions stay until the next run: {0}", e.getMessage());
    }
  }

  /** The news may be that this office has joined or retired, or that its loss was accepted. */
  private Nothing adopt(Roster offered) throws InterruptedException {
    credentials.checkUnlessNext(offered);
    gate.noteDismissed(!offered.hasMember(office));
    roster.adopt(offered);
    // A joining voter's first check-in waits for the caller to add it, so it stays in the
    // background.
    boolean awaitsItsAddition = roster.get().hasVoter(office) && !gate.hasRefused();
    if (!awaitsItsAddition && (gate.obstacle().isPresent() || !offered.hasMember(office))) {
      try {
        gate.checkIn();
      } catch (NearjoinException e) {
        LOG.log(Level.INFO, e.getMessage());
      }
    }
    if (!awaitsItsAddition && roster.differsFrom(offered.version())) {
      // Either the offer is late or the run log has gone back, and only a quorum can tell which.
      gate.checkIn();
    }
    // The run log may have gone back, and lack this office's position.
    gate.checkInSoon();
    roster.requireSaved();
    return NOTHING;
  }

  private RecordsAtCutoff.Found records(RecordsAtCutoff request) throws InterruptedException {
    gate.requireCaughtUp();
    return request.answer(office, store);
  }

  private byte[] search(byte[] question) throws InterruptedException {
    gate.requireCaughtUp();
    return search.answer(question);
  }

  private byte[] tokenDigests(TokenDigests question) throws InterruptedException {
    gate.requireOpen();
    return question.answer(store);
  }

  private byte[] heldIds(HeldIds question) throws InterruptedException {
    gate.requireOpen();
    return question.answer(store);
  }

  private byte[] fieldDigests(FieldDigests question) throws InterruptedException {
    gate.requireOpen();
    return question.answer(store);
  }

  private byte[] legibilities(Legibilities question) throws InterruptedException {
    gate.requireOpen();
    return question.answer(store);
  }

  private byte[] tokenHashes(TokenHashes question) throws InterruptedException {
    gate.requireOpen();
    return question.answer(store);
  }

  /** Begins the incarnation after the lost one, with the records that are left. */
  private NodeCalls.Remainder giveUp(NodeCalls.GiveUp request) throws InterruptedException {
    // The request may be late, or come from a log that has yet to be told of the accepted losses.
    gate.checkIn();
    gate.witnessCheck().requireEnough();
    if (!(gate.state() instanceof GateState.Lost lost)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          office + " holds every write that the run log knows of, so there is no loss to accept.");
    }
    // The note of unwitnessed writes may have failed on a full disk, and the proof rests on it.
    store.endUnwitnessedBranch();
    long surviving =
        lost.lacking().stream()
            .mapToLong(it -> store.lastSurviving(it, request.branches(), request.earlier()))
            .min()
            .orElseThrow();
    int incarnation = store.position().incarnation();
    trail.stateRollback();
    store.beginIncarnation(lost.latest().incarnation() + 1);
    BranchPosition left = store.head();
    return new NodeCalls.Remainder(
        left.position(),
        left.branch(),
        new Position(incarnation, surviving, 0, 0, 0),
        lost.latest().position());
  }
}
