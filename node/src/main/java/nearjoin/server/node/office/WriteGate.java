package nearjoin.server.node.office;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.witness.Evidence;
import nearjoin.cluster.witness.WitnessReport;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.Attachment;
import nearjoin.records.store.Branch;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.store.RecordStore;
import nearjoin.server.node.context.NodeCalls.CheckIn;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.PauseWatch;
import nearjoin.server.node.credentials.CredentialCopy;
import nearjoin.server.node.membership.AnyVoter;
import nearjoin.server.node.membership.BranchReport;
import nearjoin.server.node.membership.DuplicateGuard;
import nearjoin.server.node.membership.KnownLosses;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.voter.PositionReport;
import nearjoin.server.node.voter.VoterLifecycle;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an office from showing or continuing a history that has lost records, and from writing as a
 * duplicate. It checks in with the voters and witnesses, who name the positions that its store must
 * hold. {@link GateState} has the states and their transitions.
 */
public final class WriteGate implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(WriteGate.class.getName());

  /** An office that the voters have forgotten gets no call from them, so it must ask. */
  private static final Duration LONGEST_SILENCE = Duration.ofHours(6);

  /** A copy of the disks has its loss stated too large by the {@link MinorityWrites} of so long. */
  private static final int PATIENCES_UNTIL_CHECKED = 10;

  private final NodeContext context;
  private final RecordStore store;
  private final KnownRoster roster;
  private final AnyVoter voters;
  private final DuplicateGuard duplicates;
  private final CredentialCopy credentials;
  private final VoterLifecycle voterRole;
  private final Runnable onRollback;
  private final KnownLosses losses;
  private final PendingCheck pending;
  private final LossFinder finder;
  private final WitnessCheck witnesses;
  private final MinorityWrites minorityWrites = new MinorityWrites();
  private final BackgroundTask checkingIn;
  private final CountDownLatch firstAnswer = new CountDownLatch(1);
  private final boolean knownDisk;
  private final boolean hadRecordsButNoRoster;
  private final long startNanos = System.nanoTime();
  private final Object transitions = new Object();
  private volatile GateState state = new GateState.Checking();

  /** How often the gate was closed. Only changed under {@link #transitions}. */
  private volatile int closings;

  /** The {@link WitnessCheck#breaks} when an operator last trusted the unchecked disks. */
  private volatile int trustedAfter = -1;

  private volatile LastCheckIn last = new LastCheckIn(0, false, false, Branch.NONE);

  /** Only ever one that the store has passed, since a report that follows it replaces it. */
  private volatile @Nullable Position lastLogged;

  private volatile Instant lastContact;
  private volatile boolean dismissed;
  private volatile Runnable onCheckIn = () -> {};

  /**
   * What decides when the next check-in is due.
   *
   * @param stray whether the office is no member, but has writes that no run will read
   * @param toldBranch the store's newest branch that the voters know of
   */
  private record LastCheckIn(long rosterVersion, boolean asVoter, boolean stray, long toldBranch) {}

  public WriteGate(
      NodeContext context,
      RecordStore store,
      KnownRoster roster,
      AnyVoter voters,
      DuplicateGuard duplicates,
      CredentialCopy credentials,
      VoterLifecycle voterRole,
      PauseWatch pauses,
      Runnable onRollback,
      boolean knownDisk) {
    this.voterRole = voterRole;
    this.onRollback = onRollback;
    this.credentials = credentials;
    lastContact = context.clock().instant();
    this.duplicates = duplicates;
    this.context = context;
    this.store = store;
    this.roster = roster;
    this.voters = voters;
    pending = new PendingCheck(context);
    hadRecordsButNoRoster = store.position().sequence() > 0 && roster.get().version() == 0;
    // An empty disk may have been sent the roster before any check.
    this.knownDisk = knownDisk && (store.position().sequence() > 0 || !pending.exists());
    if (!knownDisk) {
      pending.note(null);
    }
    finder = new LossFinder(context, store, pending);
    witnesses = new WitnessCheck(context, roster, pauses);
    finder.find(null, null, List.of()).ifPresent(lost -> state = lost);
    losses = new KnownLosses(context, voters);
    losses.takeIn(store.restored(Attachment.LOSSES));
    checkingIn =
        new BackgroundTask(context.office() + " checks in", context.timing(), this::checkInOnce);
    roster.onChange(this::checkInIfDue);
    roster.onDoubt(checkingIn::wake);
    // The process that had the address may have written since, and must lose its datagram sessions.
    duplicates.onTakeover(
        () -> {
          witnesses.noteTakeover();
          checkingIn.wake();
        });
    pauses.onPause(checkingIn::wake);
    voterRole.onTrust(this::trust);
    allowBranchesIfDue();
    store.logTouchesOnlyIf(() -> roster.get().clusterVersion() >= Release.FOURTH_VERSION);
    checkingIn.start();
  }

  public void requireOpen() throws InterruptedException {
    if (firstAnswer.getCount() > 0) {
      Duration wait = knownDisk && !votesUnderALeader() ? graceLeft() : context.timing().patience();
      var _ = firstAnswer.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    }
    duplicates.awaitFirstTry(graceLeft());
    duplicates.awaitCheckOfMove(context.timing().briefPatience().dividedBy(10));
    Optional<NearjoinException> obstacle = obstacle();
    if (obstacle.isPresent()) {
      reconsider();
      throw new NearjoinException(
          obstacle.get().code(), String.valueOf(obstacle.get().getMessage()));
    }
  }

  public Optional<NearjoinException> obstacle() {
    GateState now = state();
    if (duplicates.refusal().isPresent()) {
      return duplicates.refusal();
    } else if (now instanceof GateState.Checking && !isCutOff() && !goesOnAlone()) {
      return unchecked("");
    } else if (firstAnswer.getCount() == 0
        && (duplicates.isUnanswered() || (!duplicates.hasTried() && !graceLeft().isPositive()))) {
      // A voter has answered, so the office is not cut off. An observer is only slow to give up.
      return notReady(" has not yet been reached at its address.");
    } else if (now instanceof GateState.Outsider || roster.excludesThisOffice()) {
      return Optional.of(roster.outsider());
    } else if (now instanceof GateState.Lost lost) {
      return Optional.of(lost.finding());
    }
    return roster
        .wrongKind()
        .or(duplicates::doubt)
        .or(voterRole::oldDisks)
        .or(
            () ->
                now instanceof GateState.Checking && !goesOnAlone()
                    ? unchecked(witnesses.howToTrust("serve reads"))
                    : Optional.empty());
  }

  private Optional<NearjoinException> unchecked(String advice) {
    String reason = Optional.ofNullable(checkingIn.lastError()).map(" "::concat).orElse("");
    return notReady(" has not yet checked its records against the run log." + advice + reason);
  }

  /** For an office that no voter has answered. */
  private boolean isCutOff() {
    return knownDisk && !graceLeft().isPositive() && !votesUnderALeader();
  }

  /** Without a former roster to hand in, only a check-in shows the voters an earlier log. */
  void requireIntroduced() {
    if (hadRecordsButNoRoster && firstAnswer.getCount() > 0) {
      throw notReady(" has yet to check in.").orElseThrow();
    }
  }

  GateState state() {
    return state;
  }

  /** Whether no voter has answered since the start. */
  public boolean isUnchecked() {
    return state instanceof GateState.Checking;
  }

  /** Whether it may use its records although no voter has answered since its start. */
  private boolean goesOnAlone() {
    return knownDisk
        && (trustedAfter == witnesses.breaks() || (hasNoWitnesses() && !graceLeft().isPositive()))
        && !votesUnderALeader();
  }

  /** An operator has then chosen that an office which is cut off works on. */
  private boolean hasNoWitnesses() {
    return Integer.valueOf(0).equals(roster.get().witnesses());
  }

  /** Throws unless the store is known to hold every acknowledged write, or is trusted to. */
  public void requireCaughtUp() throws InterruptedException {
    requireOpen();
    if (whyNoReads().isPresent()) {
      checkingIn.wake();
      witnesses.awaitPassed();
      requireOpen();
    }
    Optional<NearjoinException> doubt = whyNoReads();
    if (doubt.isPresent()) {
      throw doubt.get();
    }
  }

  /** Present while the gate is open, but an absent witness may know of a write that is lost. */
  public Optional<NearjoinException> whyNoReads() {
    return state instanceof GateState.Open && !hasNoWitnesses()
        ? witnesses.whyNoReads()
        : Optional.empty();
  }

  /** Whether an operator's trust lets the office do anything that it otherwise would not. */
  public boolean needsTrust() {
    return switch (state) {
      case GateState.Checking _ -> knownDisk;
      case GateState.Open _ -> !witnesses.hasPassed();
      case GateState.Lost _, GateState.Outsider _ -> false;
    };
  }

  /** Trust that is given before a check-in ends with it, since witnesses can be asked then. */
  private void trust() {
    if (state instanceof GateState.Checking) {
      trustedAfter = witnesses.breaks();
    } else {
      witnesses.trust();
    }
  }

  /** Whether this process may still speak for its office. It waits only so long to find out. */
  boolean isStillOpen(Duration wait) throws InterruptedException {
    duplicates.checkAgainIfDue(wait);
    return obstacle().isEmpty();
  }

  /** See {@link DuplicateGuard#requireFoundBy}. */
  void requireAddress(String observer) throws InterruptedException {
    duplicates.requireFoundBy(observer);
  }

  /** See {@link DuplicateGuard#noteReportByCall}. */
  void noteReportByCall() {
    duplicates.noteReportByCall();
  }

  /** A witness of an earlier release knows no touches. */
  BranchPosition headToWitness() {
    return roster.get().clusterVersion() >= Release.FIFTH_VERSION
        ? store.touchedHead()
        : store.head();
  }

  /** This office's position in the run log, as far as it knows. */
  @Nullable Position logged() {
    return lastLogged;
  }

  /** A position that was logged before them would make the run log ignore the losses. */
  boolean mayOweLosses() {
    return losses.explain(lastLogged, store.position());
  }

  /** For the run log, to follow {@link #logged}. */
  PositionReport reportOf(BranchPosition position) {
    return reportOf(position, lastLogged);
  }

  /** A voter of an earlier release reads no branch. */
  private PositionReport reportOf(BranchPosition position, @Nullable Position follows) {
    return new PositionReport(
        mayHaveBranches() ? position : new BranchPosition(position.position(), Branch.NONE),
        Entry.ReportPositions.tag(follows),
        roster.get().version());
  }

  void noteLogged(Position position) {
    store.noteWitnessed(position.sequence());
    lastLogged = position;
    lastContact = context.clock().instant();
  }

  void noteHeldByMinority(long sequence) {
    minorityWrites.noteAcknowledged(sequence);
  }

  /** Throws if a backup would be of damaged records or, unless that is asked for, of old ones. */
  public void requireFitForBackup(boolean unchecked) throws InterruptedException {
    try {
      requireCaughtUp();
    } catch (NearjoinException e) {
      if (e.code() != ErrorCode.NOT_READY || (!knownDisk && state instanceof GateState.Checking)) {
        throw e;
      }
    }
    if (!unchecked && !(state instanceof GateState.Open && witnesses.hasPassed())) {
      throw notReady(
              " may lack acknowledged writes, since its voters or witnesses have not answered after"
                  + " its start. Start them, or back up what it holds with --unchecked.")
          .orElseThrow();
    }
  }

  /** Comes before a backup, which goes ahead even if voters or witnesses have left since. */
  public void checkMinorityWrites() throws InterruptedException {
    if (!minorityWrites.areChecked()) {
      checkingIn.wake();
      minorityWrites.awaitChecked(context.timing().witnessWait());
    }
  }

  /** Call it when saved writes may find no witness. It costs a sync if there are new ones. */
  void noteUnwitnessed() {
    warnIfFails(store::endUnwitnessedBranch);
  }

  private static void warnIfFails(Runnable step) {
    try {
      step.run();
    } catch (NearjoinException e) {
      LOG.log(System.Logger.Level.WARNING, e.getMessage());
    }
  }

  /** Whether a voter has come to say that this office is retired, so that nobody need be warned. */
  void noteDismissed(boolean isDismissed) {
    dismissed = isDismissed;
  }

  /**
   * A stray asks often, so that status names it for as long as it runs. While the cluster version
   * is behind, a new roster may come from a restored log, which lacks this node's release.
   */
  void checkInIfDue() {
    allowBranchesIfDue();
    LastCheckIn before = last;
    Duration silence = Duration.between(lastContact, context.clock().instant()).abs();
    Duration gap = before.stray() ? context.timing().patience() : LONGEST_SILENCE;
    Roster known = roster.get();
    boolean hasNews =
        known.version() > before.rosterVersion()
            && (roster.excludesThisOffice() || known.clusterVersion() < Release.THIS.version());
    // Its own log may have gone back together with its records.
    boolean hasLeftVoters = before.asVoter() && !known.hasVoter(context.office());
    boolean hasNewBranch =
        state instanceof GateState.Open && newestOf(branchesToTell()) != before.toldBranch();
    boolean hasUncheckedWrites =
        !minorityWrites.areChecked()
            && silence.compareTo(context.timing().patience().multipliedBy(PATIENCES_UNTIL_CHECKED))
                > 0;
    if (hasNews
        || hasLeftVoters
        || hasNewBranch
        || hasUncheckedWrites
        || silence.compareTo(gap) > 0) {
      checkingIn.wake();
    }
  }

  void checkInSoon() {
    checkingIn.wake();
  }

  boolean hasRefused() {
    return switch (state) {
      case GateState.Lost _, GateState.Outsider _ -> true;
      case GateState.Checking _, GateState.Open _ -> false;
    };
  }

  /** Closes the gate, and throws, unless the store's history passes through the positions. */
  void requireHistory(
      @Nullable BranchPosition logged,
      @Nullable BranchPosition displaced,
      List<BranchPosition> witnessed) {
    closeIfLost(finder.find(logged, displaced, witnessed));
    if (losses.explain(positionOf(logged), store.position())) {
      checkingIn.wake();
      throw new NearjoinException(
          ErrorCode.NOT_READY, context.office() + " has yet to log its accepted losses again.");
    }
    reconsider();
  }

  /** The same for positions that a witness holds. Those of before an accepted loss do not count. */
  void requireWitnessed(List<BranchPosition> held) {
    int incarnation = Optional.ofNullable(lastLogged).map(Position::incarnation).orElse(0);
    closeIfLost(
        finder.findAmongWitnessed(held.stream().filter(it -> it.incarnation() >= incarnation)));
    held.forEach(store::coverLostTouches);
  }

  /** The same for a client's receipt, but the call goes on: it may be the one that mends this. */
  public void notePresented(BranchPosition receipt) {
    BranchPosition head = store.touchedHead();
    if (receipt.incarnation() < head.incarnation() || WitnessReport.bare(head).equals(receipt)) {
      return;
    } else if (store.holds(receipt)) {
      store.coverLostTouches(receipt);
      return;
    }
    finder
        .findInReceipt(receipt)
        .ifPresent(
            lost -> {
              shut(lost);
              checkingIn.wake();
            });
  }

  KnownLosses losses() {
    return losses;
  }

  WitnessCheck witnessCheck() {
    return witnesses;
  }

  /** It runs after each, whatever was found. */
  void onCheckIn(Runnable action) {
    onCheckIn = action;
  }

  /** Only a check-in opens the gate, since a deposed leader may name a position that is old. */
  void checkIn() throws InterruptedException {
    int breaks = witnesses.breaks();
    int closingsBefore = closings;
    Long written = dismissed ? null : store.position().sequence();
    boolean asVoter = roster.get().hasVoter(context.office());
    CheckIn answer = roster.checkIn(voters, written);
    BranchPosition now = store.head();
    if (answer.member() && losses.explain(positionOf(answer.logged()), now.position())) {
      losses.logAgain(now);
      answer = roster.checkIn(voters, written);
    }
    long rosterVersion = roster.get().version();
    GateState next = new GateState.Outsider();
    Evidence witnessed = Evidence.NONE;
    if (answer.member()) {
      credentials.compareConfirmed(answer.credentials());
      duplicates.tryAgainIfUnanswered();
      witnessed = witnesses.ask(answer.panels());
      next =
          finder
              .find(answer.logged(), answer.displaced(), witnessed.positions())
              .map(GateState.class::cast)
              .orElseGet(GateState.Open::new);
    }
    long toldBranch = answer.newestBranch();
    if (next instanceof GateState.Open) {
      witnessed.positions().forEach(store::coverLostTouches);
      if (witnessed.weight() == Evidence.Weight.COMPLETE) {
        store.noteWitnessed(now.sequence());
        minorityWrites.noteChecked(now.sequence());
      }
      toldBranch = tellBranches(answer);
      // Before the gate opens, so that a backup of the new incarnation has them.
      losses.learn(positionOf(answer.logged()));
    }
    boolean stray = !answer.member() && answer.leavesUnread(written);
    last = new LastCheckIn(rosterVersion, asVoter, stray, toldBranch);
    lastContact = context.clock().instant();
    if (next instanceof GateState.Open) {
      open(closingsBefore, positionOf(answer.logged()));
      witnesses.notePassed(answer.panels(), witnessed, breaks);
    } else {
      shut(next);
    }
    firstAnswer.countDown();
    onCheckIn.run();
    if (next instanceof GateState.Open) {
      if (!roster.isSaved()) {
        roster.save();
      }
    } else if (next instanceof GateState.Lost lost) {
      lodge(lost.latest(), answer);
    }
  }

  @Override
  public void close() {
    checkingIn.close();
    noteUnwitnessed();
  }

  private void closeIfLost(Optional<GateState.Lost> lost) {
    if (lost.isPresent()) {
      shut(lost.get());
      // The office may know more than the run log does.
      checkingIn.wake();
      throw lost.get().finding();
    }
  }

  /** A check-in that began before a finding has not heard of it, and so opens nothing. */
  private void open(int closingsBefore, @Nullable Position logged) {
    synchronized (transitions) {
      if (closings != closingsBefore) {
        checkingIn.wake();
        throw notReady(" must check its records once more.").orElseThrow();
      }
      lastLogged = logged;
      pending.passed();
      state = new GateState.Open();
    }
  }

  private void shut(GateState next) {
    synchronized (transitions) {
      closings = Math.incrementExact(closings);
      if (next instanceof GateState.Lost && pending.lacking().isEmpty()) {
        // The trail is on the same disks, and a restore of the records would hide its gap.
        warnIfFails(onRollback);
      }
      if (next instanceof GateState.Lost lost) {
        pending.note(lost.latest());
      }
      state = next;
    }
    if (next instanceof GateState.Lost) {
      noteUnwitnessed();
    }
  }

  /** Has a closed gate look again, in the background: an operator may have acted meanwhile. */
  private void reconsider() {
    if (hasRefused() || roster.excludesThisOffice()) {
      checkingIn.wake();
    }
  }

  private boolean checkInOnce() throws InterruptedException {
    if (!witnesses.hasPassed()) {
      voters.findOneThatAnswers();
    }
    checkIn();
    // It is repeated until the absent witnesses have answered.
    try {
      witnesses.requireEnough();
    } catch (NearjoinException e) {
      checkingIn.rest(context.timing().pauseAfter(witnesses.lackingFor()));
      throw e;
    }
    return true;
  }

  /** The voters learn of a branch before its first write, so that they can place its loss. */
  private long tellBranches(CheckIn answer) throws InterruptedException {
    allowBranchesIfDue();
    List<Branch> branches = branchesToTell();
    if (!branches.isEmpty() && newestOf(branches) != answer.newestBranch()) {
      voters.askEachOnce(BranchReport.CALL, BranchReport.after(answer.newestBranch(), branches));
    }
    return newestOf(branches);
  }

  private List<Branch> branchesToTell() {
    return mayHaveBranches() ? store.branches() : List.of();
  }

  private void allowBranchesIfDue() {
    if (mayHaveBranches()) {
      store.allowBranches();
    }
  }

  private boolean mayHaveBranches() {
    return roster.get().clusterVersion() >= Release.THIRD_VERSION;
  }

  /** Puts a position that the store lacks back into the run log, which outlasts this disk. */
  private void lodge(BranchPosition lacking, CheckIn answer) throws InterruptedException {
    BranchPosition logged = answer.logged();
    // Only an accepted loss takes the log into another incarnation.
    boolean fits = logged == null || logged.incarnation() == lacking.incarnation();
    if (fits && !lacking.equals(logged) && !lacking.equals(answer.displaced())) {
      PositionReport report = reportOf(lacking, positionOf(logged));
      var _ = voters.askEachOnce(voter -> report.sendTo(voter, context));
    }
  }

  private Optional<NearjoinException> notReady(String predicate) {
    return Optional.of(new NearjoinException(ErrorCode.NOT_READY, context.office() + predicate));
  }

  /** Then the office is not cut off, however long it has waited. */
  private boolean votesUnderALeader() {
    return voterRole.caughtUpLog().filter(RunLog::knowsALeader).isPresent();
  }

  private Duration graceLeft() {
    return context.timing().patience().minusNanos(System.nanoTime() - startNanos);
  }

  private static long newestOf(List<Branch> branches) {
    return branches.isEmpty() ? Branch.NONE : branches.getLast().id();
  }

  private static @Nullable Position positionOf(@Nullable BranchPosition logged) {
    return logged == null ? null : logged.position();
  }
}
