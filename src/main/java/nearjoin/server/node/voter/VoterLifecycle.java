package nearjoin.server.node.voter;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import nearjoin.cluster.coordinator.Joins;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.FoundingKind;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.ratis.ForeignLog;
import nearjoin.cluster.log.ratis.LogSetup;
import nearjoin.cluster.log.ratis.RatisRunLog;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.identity.Stamp;
import nearjoin.net.transport.Transport;
import nearjoin.server.node.context.AuthorizingTransport;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.membership.KnownRoster;
import nearjoin.server.node.membership.Strays;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Voter} on this node for as long as the roster makes it a voter. */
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
  private final FormerLog formerLog;
  private final BackgroundTask task;
  private final BackgroundTask search;
  private List<String> openedWith = List.of();
  private volatile @Nullable Voter voter;
  private volatile @Nullable String whyHalted;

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
    founding = new Founding(parts, roster, knownDisk);
    search =
        new BackgroundTask(parts.office() + " looks for the voters", parts.timing(), this::search);
    formerLog = new FormerLog(parts.office(), parts.runLogFolder());
    formerLog.markUnlessVoter(roster.get());
    roster.onChange(
        () -> {
          formerLog.markUnlessVoter(roster.get());
          task.wake();
          search.wake();
        });
    task.start();
    search.start();
  }

  public Optional<Voter> current() {
    return Optional.ofNullable(voter);
  }

  /** The refusal's code sends a client on to another node. */
  public Voter require() {
    if (!isVoter()) {
      throw new NearjoinException(
          ErrorCode.NOT_LEADER,
          "%s is not a voter. Ask one of %s."
              .formatted(parts.office(), String.join(", ", roster.get().voters())));
    }
    return current().orElseThrow(() -> new NearjoinException(ErrorCode.NOT_READY, whyAbsent()));
  }

  /** Why this node cannot do a voter's part, if it should and cannot. */
  public Optional<String> obstacle() {
    return isVoter()
        ? current().map(Voter::obstacle).orElseGet(() -> Optional.of(whyAbsent()))
        : Optional.empty();
  }

  /** Present while this only voter's machine may have gone back, and so its records too. */
  public Optional<NearjoinException> oldDisks() {
    return founding.whyReplaced().map(why -> new NearjoinException(ErrorCode.NOT_READY, why));
  }

  /** Founds the cluster, unless it is founded. */
  public Founded found(FoundingKind kind) throws InterruptedException {
    return founding.found(kind, () -> require().log());
  }

  /** The operator lets this voter go on without the nodes that it cannot reach. */
  public void trust() {
    if (isVoter() && voter == null && whyHalted == null && founding.whyReplaced().isPresent()) {
      founding.trust();
    } else {
      require().log().trustDisk();
    }
  }

  @Override
  public void close() {
    search.close();
    task.close();
    undisturbed(this::stop);
  }

  private boolean step() throws InterruptedException {
    Voter running = voter;
    if (running == null) {
      whyHalted = roster.whyOutdated().orElse(whyHalted);
      formerLog.settle(roster.get());
      if (isVoter() && hasForeignLog() && founding.othersHaveTheLog()) {
        ForeignLog.setAside(
            parts.runLogFolder(), "This run log is that of a cluster with another authority.");
      }
      if (isVoter() && !hasNoLog()) {
        var _ = founding.askWhetherReplaced();
      }
      Optional<String> replaced = founding.whyReplaced();
      if (replaced.isPresent()) {
        throw new NearjoinException(ErrorCode.NOT_READY, replaced.get());
      }
      if (isVoter() && !formerLog.isMarked() && whyHalted == null) {
        undisturbed(this::start);
      }
    } else if (!isVoter()
        || formerLog.isMarked()
        || founding.whyReplaced().isPresent()
        || !running.log().alive()
        || roster.whyOutdated().isPresent()) {
      whyHalted = running.log().whyHalted().or(roster::whyOutdated).orElse(null);
      if (isVoter() && whyHalted == null) {
        LOG.log(Level.WARNING, "{0} reopens its run log, which has stopped.", parts.office());
      }
      undisturbed(this::stop);
    } else if (running.log().read(LogState::founded)) {
      if (running.log().isUndisputed()) {
        roster.adopt(running.log().read(LogState::roster));
      }
      if (running.log().leads()) {
        Founding.nameIfDue(running.log());
      }
    } else if (!openedWith.equals(roster.get().voters())) {
      // An empty log has no voters but those that it was opened with.
      undisturbed(this::stop);
    }
    if (whyHalted != null) {
      // As the task's trouble, it is logged once.
      throw new NearjoinException(ErrorCode.NOT_READY, whyHalted);
    }
    return voter == null && !isVoter();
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
    if (founded && founding.askWhetherReplaced() && settled) {
      return true;
    }
    Thread.sleep(parts.timing().election());
    return false;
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
            roster.isSaved());
    RunLog log = new RatisRunLog(setup, amongVoters, roster);
    VoterContext context = new VoterContext(amongVoters, log, meter, parts.timing(), parts.clock());
    Voter started = new Voter(parts, context, joins);
    if (hadLog && !setup.replicated()) {
      started.delivery().tellAllOnce();
    }
    voter = started;
    new VoterRpcHandlers(context, strays).serve(forMembers, forAnyone);
  }

  private void stop() {
    Voter running = voter;
    voter = null;
    amongVoters.withdrawAll();
    forMembers.withdrawAll();
    forAnyone.withdrawAll();
    if (running != null) {
      running.close();
    }
  }

  private boolean hasForeignLog() {
    return new FolderStamp(Disk.REAL, parts.runLogFolder())
        .read()
        .filter(stamp -> !stamp.cluster().equals(parts.cluster()))
        .isPresent();
  }

  private boolean hasNoLog() {
    return Files.notExists(parts.runLogFolder());
  }

  private boolean isVoter() {
    return roster.get().hasVoter(parts.office());
  }

  private String whyAbsent() {
    return Optional.ofNullable(whyHalted)
        .or(() -> Optional.ofNullable(task.lastError()))
        .orElse(parts.office() + " is opening the run log.");
  }
}
