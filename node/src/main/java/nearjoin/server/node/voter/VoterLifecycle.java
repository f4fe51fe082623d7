package nearjoin.server.node.voter;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.ratis.ForeignLog;
import nearjoin.cluster.log.ratis.LastCommit;
import nearjoin.cluster.log.ratis.LogSetup;
import nearjoin.cluster.log.ratis.RatisRunLog;
import nearjoin.cluster.log.ratis.ShortLogNote;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.identity.Stamp;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.NetworkCards;
import nearjoin.server.node.membership.Strays;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Voter} on this node for as long as the roster makes it a voter; see {@link
 * VoterState}.
 */
public final class VoterLifecycle implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(VoterLifecycle.class.getName());

  private final NodeContext parts;
  private final KnownRoster roster;
  private final TrafficMeter meter;
  private final Joins joins;
  private final Strays strays;
  private final AuthorizingTransport amongVoters;
  private final AuthorizingTransport forMembers;
  private final AuthorizingTransport forAnyone;
  private final Founding founding;
  private final OnlyVoterCheck onlyVoter;
  private final UpgradeCheck upgrade;
  private final BackgroundTask checkingUpgrade;
  private final LastCommit lastCommit;
  private final BackgroundTask task;
  private final BackgroundTask search;
  private List<String> openedWith = List.of();

  /** The log that is being reopened. */
  private @Nullable RunLog stopped;

  private volatile Life life = new Life(VoterState.OPENING, null, null);

  /** From an operator's founding until the log is open. */
  private volatile boolean mayBegin;

  /** From an operator's trust until the run log has that. */
  private volatile boolean acceptsLosses;

  private volatile Runnable onTrustWithoutVoters = () -> {};
  private final List<Runnable> onTrust = new CopyOnWriteArrayList<>();

  /**
   * @param voter present exactly while it is running
   * @param why what keeps it from running, where an operator must act
   */
  private record Life(VoterState state, @Nullable Voter voter, @Nullable String why) {}

  public VoterLifecycle(
      NodeContext parts,
      Transport transport,
      KnownRoster roster,
      TrafficMeter meter,
      Joins joins,
      Strays strays,
      boolean knownDisk) {
    this.strays = strays;
    this.parts = parts;
    this.roster = roster;
    this.meter = meter;
    this.joins = joins;
    amongVoters = new AuthorizingTransport(transport, roster::requireVoter);
    forMembers = new AuthorizingTransport(transport, roster::requireMember);
    forAnyone = new AuthorizingTransport(transport, _ -> {});
    task = new BackgroundTask(parts.office() + " as a voter", parts.timing(), this::step);
    roster.saveSpares();
    lastCommit = new LastCommit(parts.mirror());
    founding = new Founding(parts, roster, knownDisk);
    search =
        new BackgroundTask(parts.office() + " looks for the voters", parts.timing(), this::search);
    onlyVoter = new OnlyVoterCheck(parts, roster, NetworkCards.ofThisMachine());
    upgrade = new UpgradeCheck(parts, roster);
    checkingUpgrade =
        new BackgroundTask(
            parts.office() + " checks for a lost upgrade", parts.timing(), this::checkUpgrade);
    Founding.HAS_LOG.serve(
        new AuthorizingTransport(transport, roster::requireVoter), (_, _) -> !hasNoLog());
    roster.onChange(
        () -> {
          task.wake();
          checkingUpgrade.wake();
          search.wake();
        });
    task.start();
    search.start();
    checkingUpgrade.start();
  }

  public Optional<Voter> current() {
    return Optional.ofNullable(life.voter());
  }

  /** Empty unless this node is a voter whose log can answer. */
  public Optional<RunLog> caughtUpLog() {
    return current().map(Voter::log).filter(log -> log.obstacle().isEmpty());
  }

  /** The refusal's code sends a client on to another node. */
  public Voter require() {
    requireVote();
    return current().orElseThrow(() -> new NearjoinException(ErrorCode.NOT_READY, whyAbsent()));
  }

  private void requireVote() {
    if (!isVoter()) {
      throw new NearjoinException(
          ErrorCode.NOT_LEADER,
          "%s is not a voter. Ask one of %s."
              .formatted(parts.office(), String.join(", ", roster.get().voters())));
    }
  }

  /** Why this node cannot do a voter's part, if it should and cannot. */
  public Optional<String> obstacle() {
    return isVoter()
        ? current().map(Voter::obstacle).orElseGet(() -> Optional.of(whyAbsent()))
        : Optional.empty();
  }

  /** Present while this only voter's machine may have gone back, and so its records too. */
  public Optional<NearjoinException> oldDisks() {
    return onlyVoter.whySucceeded().map(why -> new NearjoinException(ErrorCode.NOT_READY, why));
  }

  /** See {@link Founding#found}. */
  public Founded found(FoundingKind kind, Set<String> voters) throws InterruptedException {
    requireVote();
    return founding.found(kind, voters, new OwnLog());
  }

  /** The operator lets this node go on without those that it cannot reach, and what it has lost. */
  public void trust() {
    boolean lacksVoters = isVoter() && caughtUpLog().isEmpty();
    if (life.state() == VoterState.BARRED) {
      onlyVoter.trust();
    } else if (life.state() == VoterState.UNFOUNDED) {
      founding.trust();
    } else if (life.state() == VoterState.OPENING
        && onlyVoter.applies()
        && task.lastError() != null) {
      new ShortLogNote(parts.runLogFolder()).write();
      lastCommit.forget();
    } else if (isVoter()) {
      require().log().trustDisk();
    }
    acceptsLosses = isVoter();
    if (isVoter()) {
      upgrade.pass();
    }
    search.wake();
    onTrust.forEach(Runnable::run);
    if (lacksVoters) {
      onTrustWithoutVoters.run();
    }
  }

  /** It runs only if the trust gives up on absent voters. */
  public void onTrustWithoutVoters(Runnable action) {
    onTrustWithoutVoters = action;
  }

  public void onTrust(Runnable action) {
    onTrust.add(action);
  }

  @Override
  public void close() {
    checkingUpgrade.close();
    search.close();
    task.close();
    enter(VoterState.HALTED, null);
    lastCommit.close();
  }

  /** Only this task changes the state, until the node closes. */
  private boolean step() throws InterruptedException {
    Optional<String> halt =
        roster.whyOutdated().or(() -> current().flatMap(it -> it.log().whyHalted()));
    if (halt.isPresent()) {
      enter(VoterState.HALTED, halt.get());
    } else if (!isVoter() && life.state() != VoterState.HALTED) {
      enter(VoterState.NO_VOTER, null);
    } else {
      switch (life.state()) {
        case NO_VOTER, OPENING -> open();
        case UNFOUNDED -> openUnless(awaitsFounding());
        case BARRED -> {
          var _ = onlyVoter.askMembers();
          openUnless(onlyVoter.whyBarred().equals(Optional.ofNullable(life.why())));
        }
        case RUNNING -> watch(current().orElseThrow().log());
        case HALTED -> {}
      }
    }
    return life.state() == VoterState.NO_VOTER || life.state() == VoterState.HALTED;
  }

  private void openUnless(boolean mustWait) throws InterruptedException {
    if (!mustWait) {
      open();
    }
  }

  private void open() throws InterruptedException {
    enter(VoterState.OPENING, null);
    if (hasForeignLog() && founding.othersHaveTheLog()) {
      ForeignLog.setAside(
          parts.runLogFolder(), "This run log is that of a cluster with another authority.");
    }
    if (awaitsFounding()) {
      enter(VoterState.UNFOUNDED, RunLog.UNFOUNDED);
      return;
    } else if (!hasNoLog()) {
      var _ = onlyVoter.askMembers();
    }
    Optional<String> barred = onlyVoter.whyBarred();
    if (barred.isPresent()) {
      enter(VoterState.BARRED, barred.get());
    } else if (isVoter()) {
      undisturbed(this::start);
    }
  }

  private void watch(RunLog log) throws InterruptedException {
    Optional<String> barred = onlyVoter.whyBarred();
    if (barred.isPresent()) {
      enter(VoterState.BARRED, barred.get());
    } else if (!log.alive() && log.whyHalted().isEmpty()) {
      LOG.log(Level.WARNING, "{0} reopens its run log, which has stopped.", parts.office());
      stopped = log;
      enter(VoterState.OPENING, null);
    } else if (log.read(LogState::founded)) {
      if (log.isUndisputed()) {
        roster.adopt(log.read(LogState::roster));
      }
      onlyVoter.noteFounded(log.read(LogState::roster));
      if (log.leads()) {
        Founding.nameIfDue(log);
      }
    } else if (!openedWith.equals(roster.get().voters())) {
      // An empty log has no voters but those that it was opened with.
      enter(VoterState.OPENING, null);
    }
  }

  /** Enters a state in which no voter runs, and stops the one that did. */
  private void enter(VoterState next, @Nullable String why) {
    Life before = life;
    if (before.state() == next) {
      return;
    }
    life = new Life(before.state().to(next), null, why);
    Voter running = before.voter();
    if (running != null) {
      undisturbed(() -> stop(running));
    }
    if (why != null) {
      LOG.log(Level.WARNING, why);
      VoterRpcHandlers.refuse(forMembers, why);
    }
  }

  /** Apart from {@link #step}, which must not wait for silent nodes. */
  private boolean search() throws InterruptedException {
    if (!isVoter()) {
      return true;
    }
    boolean founded = current().filter(it -> it.log().read(LogState::founded)).isPresent();
    if (!founded) {
      founding.learnWhoVotes(obstacle().equals(Optional.of(RunLog.UNFOUNDED)));
    }
    boolean settled = new MovedVoters(parts, roster).look(current().map(Voter::log));
    if (founded) {
      settled &= onlyVoter.askMembers();
      settled &= settleDoubts();
    }
    if (founded && settled) {
      return true;
    }
    Thread.sleep(parts.timing().election());
    return false;
  }

  private boolean checkUpgrade() throws InterruptedException {
    Optional<RunLog> log = caughtUpLog();
    if (log.isPresent()) {
      upgrade.ask(log.get());
    }
    return log.isPresent() || !isVoter();
  }

  private boolean settleDoubts() throws InterruptedException {
    Voter voter = current().filter(it -> it.log().obstacle().isEmpty()).orElse(null);
    if (voter == null) {
      return false;
    } else if (acceptsLosses) {
      voter.log().acceptLosses(parts.clock().millis());
      acceptsLosses = upgrade.hasFoundLoss() && voter.log().read(LogState::history).isEmpty();
    }
    return voter.latestRunCheck().askIfDue() && !acceptsLosses;
  }

  private final class OwnLog implements Founding.OwnLog {
    @Override
    public Optional<RunLog> unlessUnopened() {
      return life.state() == VoterState.UNFOUNDED && awaitsFounding()
          ? Optional.empty()
          : Optional.of(require().log());
    }

    @Override
    public RunLog open() {
      if (life.state() == VoterState.UNFOUNDED) {
        mayBegin = true;
      }
      return require().log();
    }
  }

  /**
   * Keeps interrupts from a step. One would make a log that is opening look damaged, and leave the
   * threads of one that is closing at work on its files.
   */
  private static void undisturbed(Runnable step) {
    try {
      CompletableFuture.runAsync(step, Thread::startVirtualThread).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof NearjoinException known ? known : e;
    }
  }

  private void start() {
    boolean hadLog = !hasNoLog();
    if (!hadLog && onlyVoter.applies()) {
      lastCommit.forget();
      onlyVoter.noteFounding();
    }
    // Any voter's copy of the log will do, so the stamp names no office.
    new FolderStamp(Disk.REAL, parts.runLogFolder()).claim(new Stamp(parts.cluster(), "a voter"));
    openedWith = roster.get().voters();
    LogSetup setup =
        new LogSetup(
            parts.runLogFolder(),
            openedWith,
            openedWith.size() > 1,
            parts.timing(),
            parts.logSizes(),
            parts.clock().millis(),
            roster.isSaved(),
            lastCommit);
    RatisRunLog log = new RatisRunLog(setup, amongVoters, roster);
    log.withhold(upgrade::obstacle, upgrade::pass);

    VoterContext context = new VoterContext(amongVoters, log, meter, parts.timing(), parts.clock());
    Voter started;
    try {
      if (hadLog && stopped instanceof RatisRunLog earlier) {
        log.resume(earlier);
      }
      stopped = null;
      started = new Voter(parts, context, joins);
    } catch (RuntimeException e) {
      // Left open, the log would keep its folder locked against every later try.
      amongVoters.withdrawAll();
      log.close();
      stopped = log;
      throw e;
    }
    if (hadLog && !setup.replicated()) {
      started.delivery().tellAllOnce();
    }
    life = new Life(life.state().to(VoterState.RUNNING), started, null);
    mayBegin = false;
    new VoterRpcHandlers(context, strays, started.latestRunCheck()).serve(forMembers, forAnyone);
  }

  private void stop(Voter running) {
    amongVoters.withdrawAll();
    forMembers.withdrawAll();
    forAnyone.withdrawAll();
    running.close();
  }

  private boolean hasForeignLog() {
    return new FolderStamp(Disk.REAL, parts.runLogFolder())
        .read()
        .filter(stamp -> !stamp.cluster().equals(parts.cluster()))
        .isPresent();
  }

  private boolean awaitsFounding() {
    return onlyVoter.applies() && hasNoLog() && !mayBegin;
  }

  private boolean hasNoLog() {
    return Files.notExists(parts.runLogFolder());
  }

  private boolean isVoter() {
    return roster.get().hasVoter(parts.office());
  }

  private String whyAbsent() {
    return Optional.ofNullable(life.why())
        .or(() -> Optional.ofNullable(task.lastError()))
        .orElse(parts.office() + " is opening the run log.");
  }
}
