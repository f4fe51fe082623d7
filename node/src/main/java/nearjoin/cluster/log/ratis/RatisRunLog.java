package nearjoin.cluster.log.ratis;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.history.LogMark;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Chores;
import nearjoin.cluster.log.ClientCall;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Retry;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.witnessing.Witnessing;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;

/**
 * The run log on Ratis.
 *
 * <p>A read is confirmed by committing an empty entry. Ratis's own linearizable read skips the
 * quorum when the commit index has not moved, and so trusts a cut-off leader to step down in time.
 */
public final class RatisRunLog implements RunLog {
  private final Transport transport;
  private final LogSetup setup;

  private final Timing timing;
  private final ToIntFunction<Entry> sinceVersion;
  private final LogFolder folder;
  private final FollowedLog followed;
  private final RecoveryProtocol recovery = new RecoveryProtocol();
  private final LogStateMachine machine = new LogStateMachine(Disk.REAL);
  private final Quiescence quiescence;
  private final HistoryCheck history;
  private final RatisServer server;
  private final CatchUp catchUp;
  private final EarlyElection earlyElection;
  private final Witnessing witnessing;

  /** The steps of the {@link Entry.NoteRestarts} that must be logged before any answer. */
  private final Set<Integer> restarts = ConcurrentHashMap.newKeySet();

  private final BackgroundTask catchingUp;
  private final BackgroundTask checkingSenders;

  private volatile boolean caughtUp;
  private volatile Function<LogState, Optional<String>> whyWithheld = _ -> Optional.empty();
  private volatile Runnable onBeginning = () -> {};

  /**
   * @param roster the newest that this node knows
   */
  public RatisRunLog(LogSetup setup, Transport transport, Supplier<Roster> roster) {
    this(setup, transport, roster, Entry::sinceVersion);
  }

  /**
   * @param sinceVersion lets a test stand in for a later release, whose entries this one lacks
   */
  RatisRunLog(
      LogSetup setup,
      Transport transport,
      Supplier<Roster> roster,
      ToIntFunction<Entry> sinceVersion) {
    this.sinceVersion = sinceVersion;
    this.transport = transport;
    this.setup = setup;

    timing = setup.timing();
    folder = new LogFolder(setup.folder());
    followed = new FollowedLog(setup);
    quiescence = new Quiescence(timing, () -> machine.read(state -> state.runs().areAtRest()));
    RaftLink link = new RaftLink(transport, recovery, quiescence, timing);
    history = link.history();
    try {
      server =
          new RatisServer(
              transport.self(), setup, RatisSettings.of(setup), link, machine, timing.leaderWait());
    } catch (IOException | RuntimeException e) {
      throw cannotOpen(e, setup.replicated());
    }
    PeerLogStatus opened = server.status(false);
    if (opened.holdsNothing()) {
      followed.noteEmpty();
    }
    catchUp = new CatchUp(transport, timing, roster, server, recovery, history);
    earlyElection =
        new EarlyElection(transport, server, timing, () -> caughtUp && obstacle().isEmpty());
    long openedNanos = System.nanoTime();
    witnessing =
        new Witnessing(
            this,
            transport,
            timing,
            () ->
                Instant.ofEpochMilli(setup.openedAtMillis())
                    .plusNanos(System.nanoTime() - openedNanos));
    RaftRoutes.WARN.serve(
        transport,
        (_, step) -> {
          restarts.add(step);
          return NOTHING;
        });
    RaftRoutes.STATUS.serve(transport, (_, _) -> status(roster.get()));
    RaftRoutes.SUBMIT.serve(transport, (_, entry) -> commit(entry));
    RaftRoutes.BEGIN.serve(transport, (_, founders) -> letBegin(founders.voters()));
    catchingUp = new BackgroundTask(transport.self() + " catches up", timing, this::tryToCatchUp);
    checkingSenders =
        new BackgroundTask(transport.self() + " checks its senders", timing, this::checkSenders);

    catchingUp.start();
    checkingSenders.start();
    witnessing.start();
  }

  /**
   * Has it take no change and answer no client while the state shows a reason.
   *
   * @param onBeginning runs when an operator lets an empty log begin
   */
  public void withhold(Function<LogState, Optional<String>> why, Runnable onBeginning) {
    whyWithheld = why;
    this.onBeginning = onBeginning;
  }

  private void awaitAllowed(Entry entry) throws InterruptedException {
    if (!Chores.include(entry)
        && !(entry instanceof Entry.AcceptLostEntries)
        && (read(whyWithheld).isPresent() || witnessing.hasNews())) {
      // This copy may only be behind, or empty.
      submit(new Entry.Barrier());
    }
  }

  private Call.Nothing requireNotWithheld() {
    Optional<String> why = read(whyWithheld);
    if (why.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, why.get());
    }
    return NOTHING;
  }

  @Override
  public <T> T read(Function<LogState, T> reader) {
    return machine.read(reader);
  }

  @Override
  public void append(Entry entry) throws InterruptedException {
    awaitAllowed(entry);
    commit(entry);
  }

  @Override
  public void submit(Entry entry) throws InterruptedException {
    // Here as well as at the leader, whose release may not know that the entry must wait.
    if (mustWaitForUpgrade(entry)) {
      // This copy may only be behind, or empty.
      submitAlone(new Entry.Barrier());
      requireVersionFor(entry);
    }
    awaitAllowed(entry);
    submitAlone(entry);
    if (entry instanceof Entry.Barrier) {
      // The caller is about to read.
      witnessing.logNews();
      Retry.untilLed(timing, this::requireNotWithheld);
      awaitHeld(read(RatisRunLog::changes));
    } else if (!Chores.include(entry)) {
      read(LogState::requireWhole);
    }
  }

  @Override
  public <T> T readConfirmed(Function<LogState, T> reader) throws InterruptedException {
    submit(new Entry.Barrier());
    // The copy may have taken further changes since.
    Parallel.Both<T, Long> seen =
        read(state -> new Parallel.Both<>(reader.apply(state), changes(state)));
    awaitHeld(seen.second());
    return seen.first();
  }

  @Override
  public <T> T readCommitted(Function<LogState, T> reader) throws InterruptedException {
    submitAlone(new Entry.Barrier());
    return read(reader);
  }

  private void submitAlone(Entry entry) throws InterruptedException {
    // Not where the leader is only named: without an entry it would rest on, and be voted out.
    quiescence.end();
    awaitApplied(Retry.untilLed(timing, () -> submitToLeader(entry)));
    noteRestarts();
    Optional<String> frozen = whyFrozen();
    if (entry instanceof Entry.Barrier && frozen.isPresent()) {
      throw new NearjoinException(ErrorCode.NOT_READY, frozen.get());
    }
  }

  private static long changes(LogState state) {
    return state.history().map(LogHistory::visible).orElse(0L);
  }

  /** The leader sees to it. Its two rounds of calls may each take a witness's wait. */
  private void awaitHeld(long count) throws InterruptedException {
    Duration usual = timing.witnessWait().multipliedBy(2);
    Predicate<LogHistory> counts = it -> it.doubt().isEmpty() && it.held() >= count;
    boolean ended =
        machine.await(
            state -> state.history().map(counts.or(LogHistory::hasLostChanges)::test).orElse(true),
            Collections.min(List.of(usual, Retry.LEADER_WAIT.orElse(usual))));
    read(LogState::requireWhole);
    if (!ended) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "The run log's last change waits for its witnesses. Start the absent offices. If most are lost for good, trust this voter.");
    }
  }

  @Override
  public Optional<String> whyUnwitnessed() {
    return read(LogState::whyNotWhole).or(() -> read(whyWithheld)).or(witnessing::problem);
  }

  @Override
  public void notePresented(LogMark mark) {
    var _ = witnessing.agreesWith(List.of(mark));
  }

  @Override
  public List<String> silentWitnesses() {
    return witnessing.silent();
  }

  @Override
  public void acceptLosses(long atMillis) throws InterruptedException {
    int version = readCommitted(LogState::roster).clusterVersion();
    if (version >= Release.FIFTH_VERSION) {
      submit(witnessing.acceptance(atMillis));
    } else if (version == Release.FOURTH_VERSION) {
      submit(new Entry.AcceptLostRuns());
    }
  }

  @Override
  public long applied() {
    return machine.lastEntryIndex();
  }

  @Override
  public void awaitApplied(long index) throws InterruptedException {
    awaitApplied(new LogPosition(0, index));
  }

  private void awaitApplied(LogPosition place) throws InterruptedException {
    if (!machine.awaitApplied(place, timing.patience())) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          whyHalted().orElse(transport.self() + " is still catching up with the run log."));
    }
  }

  @Override
  public void dropEntriesUpTo(long index) throws InterruptedException {
    new LogTrimmer(this, server, setup).dropUpTo(index);
  }

  @Override
  public boolean leads() {
    return server.leads();
  }

  @Override
  public boolean knowsALeader() {
    return server.leader().isPresent();
  }

  @Override
  public String requireLeader() {
    Optional<String> leader = obstacle().isEmpty() ? server.leader() : Optional.empty();
    return leader.orElseThrow(
        () ->
            new NearjoinException(
                ErrorCode.NOT_READY,
                transport.self() + " has no quorum." + obstacle().map(" "::concat).orElse("")));
  }

  @Override
  public boolean alive() {
    return !server.isStuck() && history.whyDiverged().isEmpty();
  }

  @Override
  public boolean isUndisputed() {
    return (caughtUp || catchUp.isUndisputed()) && history.whyDiverged().isEmpty();
  }

  @Override
  public Optional<String> whyHalted() {
    return machine.whyHalted();
  }

  @Override
  public Optional<String> obstacle() {
    Optional<String> stopped = whyHalted().or(history::whyDiverged).or(this::whyFrozen);
    if (stopped.isPresent()) {
      return stopped;
    } else if (caughtUp) {
      return read(LogState::founded) ? Optional.empty() : Optional.of(UNFOUNDED);
    }
    return Optional.ofNullable(catchingUp.lastError())
        .or(catchUp::whyEmpty)
        .or(() -> Optional.of("It waits for a leader."));
  }

  @Override
  public boolean confirmFounded() throws InterruptedException {
    if (!caughtUp && catchUp.areAllEmpty()) {
      return false;
    }
    awaitApplied(submitTo(leaderForFounding(), new Entry.Barrier()));
    return read(LogState::founded);
  }

  @Override
  public void found(Entry founding) throws InterruptedException {
    LogPosition place =
        Retry.within(
            timing,
            () -> {
              if (!caughtUp) {
                RaftRoutes.Founders founders = new RaftRoutes.Founders(voters());
                for (String voter : founders.voters()) {
                  RaftRoutes.BEGIN.ask(transport, voter, founders, timing.briefPatience());
                }
              }
              return submitTo(leaderForFounding(), guarded(founding));
            });
    awaitApplied(place);
  }

  private Call.Nothing letBegin(Set<String> founders) {
    if (!founders.equals(voters())) {
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          "%s takes %s for the voters. Give all voters the same founding file."
              .formatted(transport.self(), String.join(", ", new TreeSet<>(voters()))));
    }
    catchUp.letBegin();
    onBeginning.run();
    return NOTHING;
  }

  /** Like {@link #requireLeader}, for a log that need not be founded. */
  private String leaderForFounding() {
    if (!obstacle().equals(Optional.of(UNFOUNDED)) || !caughtUp) {
      return requireLeader();
    }
    quiescence.end();
    return server
        .leader()
        .orElseThrow(() -> new NearjoinException(ErrorCode.NOT_READY, "There is no leader."));
  }

  @Override
  public void trustDisk() {
    if (!caughtUp) {
      recovery.trust();
      catchingUp.wake();
    }
  }

  @Override
  public Set<String> voters() {
    return Set.copyOf(server.voters());
  }

  @Override
  public void setVoters(Set<String> voters) throws InterruptedException {
    server.setVoters(voters);
  }

  @Override
  public void handOverTo(String successor) throws InterruptedException {
    server.handOverTo(successor, timing.silentLeader());
  }

  @Override
  public void close() {
    witnessing.close();
    checkingSenders.close();
    catchingUp.close();

    server.close();
    history.whyDiverged().ifPresent(folder::setAsideAsDiverged);
  }

  /**
   * Takes the place of a log that has stopped and been closed in this process. It need not wait for
   * the other voters, if the disk still has all that the closed one had synced.
   */
  public void resume(RatisRunLog closed) {
    LogPosition last = server.status(false).last();
    if (setup.replicated()
        && closed.history.whyDiverged().isEmpty()
        && last.index() >= closed.server.syncedIndex()) {
      closed
          .recovery
          .floor()
          .map(it -> it.atLeast(closed.server.term(), last))
          .ifPresent(recovery::resumeAt);
    }
  }

  private PeerLogStatus status(Roster known) {
    // Read first, or a commit in between would make the log look short.
    LogPosition acknowledged = setup.lastCommit().get();
    PeerLogStatus log = server.status(folder.wasDamaged());
    boolean starting = !caughtUp && known.clusterVersion() >= Release.SECOND_VERSION;
    return log.with(starting, !caughtUp && followed.doubts(log), acknowledged);
  }

  private Optional<String> whyFrozen() {
    return read(state -> state.reconciliation().isUnderWay())
        ? Optional.of(
            "Voters of release 0.5.0 are bringing their states into agreement. If that does not end, start all voters on that release until they are ready.")
        : Optional.empty();
  }

  private boolean mustWaitForUpgrade(Entry entry) {
    return sinceVersion.applyAsInt(entry) > read(state -> state.roster().clusterVersion());
  }

  private void requireVersionFor(Entry entry) {
    if (mustWaitForUpgrade(entry)) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION, "This needs a later release on every node first.");
    }
  }

  private LogPosition commit(Entry entry) throws InterruptedException {
    if (entry instanceof Entry.NoteRestarts noted && machine.hasNoted(noted)) {
      return write(new Entry.Barrier());
    } else if (Chores.include(entry) || read(LogState::history).isEmpty()) {
      // A founding too, which is then served once the witnesses hold it.
      witnessing.hurry();
      return write(entry);
    } else if (!caughtUp) {
      throw new NearjoinException(ErrorCode.NOT_LEADER, transport.self() + " has just started.");
    }
    noteRestarts();
    if (!(entry instanceof Entry.AcceptLostEntries)) {
      witnessing.hurry();
      Optional<String> doubt = read(LogState::whyNotWhole);
      if (doubt.isPresent()) {
        // This code has the sender try again, and fails no run.
        throw new NearjoinException(ErrorCode.NOT_LEADER, doubt.get());
      }
      witnessing.requirePresent();
    }
    write(entry);
    noteRestarts();
    witnessing.settle();
    return machine.lastApplied();
  }

  private LogPosition write(Entry entry) throws InterruptedException {
    requireVersionFor(entry);
    if (entry instanceof Entry.Reconcile) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "This leader mends no voter whose state differs. Move that voter's run-log folder away.");
    }
    // Even if it is refused, an entry stays on disk, and its notes may quote an erased record.
    Entry change = entry instanceof Entry.ForClient asked ? asked.change() : entry;
    if (change instanceof Entry.AppendVerdicts append) {
      read(state -> state.requireCurrent(append));
    } else if (change instanceof Entry.PutLink put) {
      read(state -> state.requireCurrent(put));
    }
    byte[] bytes =
        ControlCodec.encode(
            entry instanceof Entry.Barrier ? new Entry.Barrier(machine.mark()) : entry);
    if (bytes.length > RatisSettings.MAX_ENTRY_BYTES) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "A run log entry has at most %d bytes; found %d."
              .formatted(RatisSettings.MAX_ENTRY_BYTES, bytes.length));
    }
    // Once committed, an entry that is too large to read would stop every voter.
    var _ = ControlCodec.decode(bytes, Entry.class);
    boolean hadNoEpochs = read(state -> state.founded() && state.roster().epoch() == 0);
    LogStateMachine.Receipt receipt =
        ControlCodec.decode(server.write(bytes), LogStateMachine.Receipt.class);
    if (receipt.refusal() != null) {
      throw new NearjoinException(receipt.refusal(), receipt.reason());
    } else if (!(entry instanceof Entry.Barrier || entry instanceof Entry.NoteHeld)) {
      setup.lastCommit().note(receipt.place());
      if (hadNoEpochs) {
        // If this entry has ended an upgrade, a lost history may have begun the same epoch.
        renumberIfAlone();
      }
    }
    return receipt.place();
  }

  /** A voter that is sent nothing knows no leader to complain to. */
  private boolean checkSenders() throws InterruptedException {
    Thread.sleep(timing.election());
    server.giveUpLeadIfNeglectingAVoter();
    return false;
  }

  private Entry guarded(Entry entry) {
    return ClientCall.current().map(call -> call.guard(entry, this)).orElse(entry);
  }

  /** Without a quorum no election ends, so a voter goes on naming a dead leader. */
  private LogPosition submitToLeader(Entry entry) throws InterruptedException {
    try {
      return submitTo(requireLeader(), guarded(entry));
    } catch (NearjoinException e) {
      throw e.code() == ErrorCode.UNREACHABLE
          ? new NearjoinException(
              e.code(), transport.self() + " has lost its leader. " + e.getMessage(), e)
          : e;
    }
  }

  private LogPosition submitTo(String leader, Entry entry) throws InterruptedException {
    return earlyElection.ask(
        leader, () -> RaftRoutes.SUBMIT.ask(transport, leader, entry, timing.briefPatience()));
  }

  private boolean tryToCatchUp() throws InterruptedException {
    Optional<LogPosition> barrier = catchUp.commitBarrier();
    if (barrier.isPresent()) {
      awaitApplied(barrier.get());
      followed.noteCaughtUp(server.status(false));
      setup.lastCommit().lowerTo(server.status(false).last());
      renumberIfAlone();
      if (setup.replicated() && recovery.startedWithMost()) {
        restarts.add(catchUp.step());
      }
      noteRestarts();
      machine.compareFromNowOn();
      caughtUp = true;
    }
    return caughtUp;
  }

  /** An only voter begins none of the {@link Epochs}, but its log may have gone back as well. */
  private void renumberIfAlone() throws InterruptedException {
    if (!setup.replicated() && read(LogState::roster).clusterVersion() >= Release.FOURTH_VERSION) {
      ShortLogNote loss = new ShortLogNote(setup.folder());
      commit(new Entry.RenumberRoster(Roster.randomStep(), loss.exists(), setup.openedAtMillis()));
      loss.delete();
    }
  }

  private void noteRestarts() throws InterruptedException {
    for (int step : Set.copyOf(restarts)) {
      Entry.NoteRestarts note = new Entry.NoteRestarts(step);
      if (!machine.hasNoted(note) && !mustWaitForUpgrade(note)) {
        awaitApplied(catchUp.commitAtLeader(note));
      }
      restarts.remove(step);
    }
  }

  /** Only proven damage sets a log aside. A full disk or a lack of descriptors passes. */
  private NearjoinException cannotOpen(Exception failure, boolean replicated) {
    if (failure instanceof NearjoinException known) {
      return known.code() == ErrorCode.DAMAGED && replicated && folder.setAsideAsDamaged()
          ? new NearjoinException(
              ErrorCode.DAMAGED, known.getMessage() + " It is set aside, to catch up anew.", known)
          : known;
    }
    return new NearjoinException(
        ErrorCode.DISK_FAILED,
        "Cannot open the run log in %s: %s. It tries again.".formatted(folder.path(), failure),
        failure);
  }
}
