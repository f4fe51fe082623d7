package nearjoin.node;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import nearjoin.coordinator.Seat;
import nearjoin.coordinator.TrafficMeter;
import nearjoin.error.ErrorCode;
import nearjoin.error.NearjoinException;
import nearjoin.join.Join;
import nearjoin.runlog.Chore;
import nearjoin.runlog.Entry;
import nearjoin.runlog.LogState;
import nearjoin.runlog.Roster;
import nearjoin.runlog.RunLog;
import nearjoin.runlog.Settings;
import nearjoin.runlog.ratis.RatisRunLog;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Voter} on this node for as long as the roster gives it a seat. */
final class VoterPost implements AutoCloseable {
  private final NodeParts parts;
  private final KnownRoster roster;
  private final TrafficMeter meter;
  private final Join join;
  private final Switchboard amongVoters;
  private final Switchboard forMembers;
  private final Switchboard forAnyone;
  private final Chore chore;
  private volatile @Nullable Voter voter;
  private volatile @Nullable String whyHalted;

  VoterPost(NodeParts parts, KnownRoster roster, TrafficMeter meter, Join join) {
    this.parts = parts;
    this.roster = roster;
    this.meter = meter;
    this.join = join;
    amongVoters = new Switchboard(parts.transport(), roster::requireVoter);
    forMembers = new Switchboard(parts.transport(), roster::requireMember);
    forAnyone = new Switchboard(parts.transport(), _ -> {});
    chore = new Chore(parts.office() + " as a voter", parts.timing(), this::tend);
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
    Seat seat = new Seat(amongVoters, log, meter, parts.timing(), parts.clock());
    voter = new Voter(parts, seat, join);
    new VoterDesk(seat).serve(forMembers, forAnyone);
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
