package nearjoin.server.node;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import nearjoin.cluster.coordinator.TrafficMeter;
import nearjoin.cluster.coordinator.VoterContext;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.RunLog;
import nearjoin.cluster.log.Settings;
import nearjoin.cluster.log.ratis.RatisRunLog;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.Join;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Voter} on this node for as long as the roster gives it a seat. */
final class VoterLifecycle implements AutoCloseable {
  private final NodeContext parts;
  private final KnownRoster roster;
  private final TrafficMeter meter;
  private final Join join;
  private final AuthorizingTransport amongVoters;
  private final AuthorizingTransport forMembers;
  private final AuthorizingTransport forAnyone;
  private final BackgroundTask chore;
  private volatile @Nullable Voter voter;
  private volatile @Nullable String whyHalted;

  VoterLifecycle(NodeContext parts, KnownRoster roster, TrafficMeter meter, Join join) {
    this.parts = parts;
    this.roster = roster;
    this.meter = meter;
    this.join = join;
    amongVoters = new AuthorizingTransport(parts.transport(), roster::requireVoter);
    forMembers = new AuthorizingTransport(parts.transport(), roster::requireMember);
    forAnyone = new AuthorizingTransport(parts.transport(), _ -> {});
    chore = new BackgroundTask(parts.office() + " as a voter", parts.timing(), this::tend);
    roster.onChange(chore::wake);
    chore.start();
  }

  Optional<Voter> current() {
    return Optional.ofNullable(voter);
  }

  /** The refusal's code sends a client on to another node. */
  Voter require() {
    if (!hasSeat()) {
      throw new NearjoinException(
          ErrorCode.NOT_LEADER,
          "%s is not a voter. Ask one of %s."
              .formatted(parts.office(), String.join(", ", roster.get().voters())));
    }
    return current().orElseThrow(() -> new NearjoinException(ErrorCode.NOT_READY, whyAbsent()));
  }

  /** Why this node cannot do a voter's part, if it should and cannot. */
  Optional<String> obstacle() {
    return hasSeat()
        ? current().map(Voter::obstacle).orElseGet(() -> Optional.of(whyAbsent()))
        : Optional.empty();
  }

  @Override
  public void close() {
    chore.close();
    undisturbed(this::stop);
  }

  private boolean tend() throws InterruptedException {
    Voter running = voter;
    if (running == null) {
      if (hasSeat() && whyHalted == null) {
        undisturbed(this::start);
      }
    } else if (!hasSeat() || !running.log().alive()) {
      whyHalted = running.log().whyHalted().orElse(null);
      undisturbed(this::stop);
    } else if (running.log().read(LogState::founded)) {
      roster.adopt(running.log().read(LogState::roster));
    } else if (running.log().leads()) {
      running.log().append(founding());
    }
    if (whyHalted != null) {
      // As the chore's trouble, it is logged once.
      throw new NearjoinException(ErrorCode.NOT_READY, whyHalted);
    }
    return voter == null && !hasSeat();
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
    RunLog log =
        new RatisRunLog(
            parts.runLogFolder(),
            amongVoters,
            Roster.founding(parts.founders()).voters(),
            roster,
            parts.timing(),
            parts.logSizes());
    VoterContext seat = new VoterContext(amongVoters, log, meter, parts.timing(), parts.clock());
    voter = new Voter(parts, seat, join);
    new VoterRpcHandlers(seat).serve(forMembers, forAnyone);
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

  private Entry founding() {
    Settings settings =
        new Settings(
            parts.founding().matchSettings(),
            Settings.DEFAULT.nightly(),
            Settings.DEFAULT.keepRuns(),
            Settings.DEFAULT.deadlineSeconds());
    return new Entry.Found(parts.founders(), settings, parts.clock().millis());
  }

  private boolean hasSeat() {
    return roster.get().hasVoter(parts.office());
  }

  private String whyAbsent() {
    return Optional.ofNullable(whyHalted)
        .or(() -> Optional.ofNullable(chore.trouble()))
        .orElse(parts.office() + " is opening the run log.");
  }
}
