package nearjoin.server.node.office;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import nearjoin.cluster.log.Panel;
import nearjoin.cluster.log.Panels;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.witness.Evidence;
import nearjoin.cluster.witness.Inquiry;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.node.context.PauseWatch;
import org.jspecify.annotations.Nullable;

/**
 * The part of a check-in that asks the office's witnesses, and what follows from their answers.
 *
 * <p>The office may write although some are absent, if it has heard one from every set that may
 * hold a write. Where write quorums meet, its reports see to that: no witness gives up a position
 * that the office has not found in its history. But a cutoff, a stated loss and the release of
 * former witnesses each say that nothing more is known, and so wait for evidence that is enough. So
 * does a read.
 *
 * <p>What a process has passed counts only until a <em>break</em>: another process has had the
 * office's address, or this one has stood still, and so may be back at a snapshot of its memory.
 */
final class WitnessCheck {
  private final NodeContext context;
  private final Supplier<Roster> roster;
  private final PauseWatch pauses;
  private volatile Consumer<Inquiry> listener = _ -> {};
  private volatile Evidence latest = Evidence.NONE;
  private volatile long lackingSinceNanos;
  private final long firstProcess = ThreadLocalRandom.current().nextLong();
  private final AtomicInteger takeovers = new AtomicInteger();

  /** How many breaks there had been when the store last passed complete evidence. */
  private final AtomicInteger passedAfter = new AtomicInteger(-1);

  private volatile OptionalLong releaseDue = OptionalLong.empty();

  /** The panel to which the office may report although it has not passed complete evidence. */
  private volatile Panel exempt = Panel.NONE;

  /** How many breaks there had been when {@link #exempt} and {@link #releaseDue} were found. */
  private volatile int concludedAfter;

  private volatile int trustedAfter = -1;

  /**
   * The {@link Lineage#recalledAt} of the last check-in that passed. It knew no later witnesses.
   */
  private long recalledAt;

  WitnessCheck(NodeContext context, Supplier<Roster> roster, PauseWatch pauses) {
    this.pauses = pauses;
    this.context = context;
    this.roster = roster;
  }

  void onInquiry(Consumer<Inquiry> action) {
    listener = action;
  }

  /** The panels are null before cluster version 3. */
  Evidence ask(@Nullable Panels panels) throws InterruptedException {
    Evidence evidence = Evidence.NONE;
    if (panels != null) {
      Long process = roster.get().clusterVersion() < Release.FOURTH_VERSION ? null : process();
      Inquiry inquiry = Inquiry.byOffice(context.transport(), context.timing(), panels, process);
      evidence = inquiry.about(context.office());
      listener.accept(inquiry);
    }
    if (isEnough(latest)) {
      lackingSinceNanos = System.nanoTime();
    }
    latest = evidence;
    return evidence;
  }

  /** Another process had the office's address, so this one may not know of all writes. */
  void noteTakeover() {
    takeovers.incrementAndGet();
  }

  /** Names this process to its witnesses. */
  long process() {
    return firstProcess + takeovers.get() + pauses.runningSince().toEpochMilli();
  }

  int breaks() {
    return takeovers.get() + pauses.count();
  }

  /**
   * The store has passed the evidence, under a roster that is no older than the panels'.
   *
   * @param breaksBefore as counted before the evidence was asked for
   */
  synchronized void notePassed(@Nullable Panels panels, Evidence evidence, int breaksBefore) {
    followRecalls();
    if (panels != null && panels.rosterVersion() < recalledAt) {
      return;
    }
    if (evidence.weight() == Evidence.Weight.COMPLETE) {
      passedAfter.accumulateAndGet(breaksBefore, Math::max);
      notifyAll();
    }
    exempt =
        panels != null
                && panels.former().stream().allMatch(evidence::meetsEveryWriteQuorumOf)
                && (panels.current().writeQuorumsMeet()
                    || evidence.meetsEveryWriteQuorumOf(panels.current()))
            ? panels.current()
            : Panel.NONE;
    releaseDue =
        panels != null && !panels.former().isEmpty() && isEnough(evidence)
            ? OptionalLong.of(panels.rosterVersion())
            : OptionalLong.empty();
    concludedAfter = breaksBefore;
  }

  /** Present while this panel could confirm a write on top of old disks. */
  Optional<NearjoinException> whyNoWrites(Panel panel) {
    boolean isExempt =
        panel.equals(exempt) && (panel.writeQuorumsMeet() || concludedAfter == breaks());
    return isExempt ? Optional.empty() : unlessSure("acknowledges no write", "write");
  }

  Optional<NearjoinException> whyNoReads() {
    return unlessSure("shows no record", "serve reads");
  }

  /** Waits about as long as an inquiry does. */
  synchronized void awaitPassed() throws InterruptedException {
    long end = System.nanoTime() + context.timing().witnessWait().toNanos();
    while (!hasPassed() && end - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
    }
  }

  private Optional<NearjoinException> unlessSure(String refusal, String service) {
    if (hasPassed() || trustedAfter == breaks()) {
      return Optional.empty();
    }
    List<String> absent = latest.absent();
    return Optional.of(
        new NearjoinException(
            ErrorCode.NOT_READY,
            "%s %s until it has checked its records with %s.%s"
                .formatted(
                    context.office(),
                    refusal,
                    absent.isEmpty()
                        ? "its witnesses"
                        : "its witness " + String.join(" or ", absent),
                    howToTrust(service))));
  }

  String howToTrust(String service) {
    return " If its disks are not old ones, `nearjoin voter trust %s --yes` lets it %s meanwhile."
        .formatted(context.office(), service);
  }

  /** The operator lets the office go on without the absent witnesses. Its cutoffs still wait. */
  void trust() {
    if (!hasPassed()) {
      trustedAfter = breaks();
    }
  }

  /** The roster's version, if the office may release its former witnesses under it. */
  synchronized OptionalLong releaseDue() {
    return concludedAfter == breaks() ? releaseDue : OptionalLong.empty();
  }

  void noteReleased(OptionalLong due) {
    if (releaseDue.equals(due)) {
      releaseDue = OptionalLong.empty();
    }
  }

  /** Throws {@code NOT_READY} if a witness that is absent may know of a write that is lost. */
  void requireEnough(Evidence evidence) {
    if (!isEnough(evidence)) {
      throw evidence.shortfall(context.office());
    }
  }

  /** The same for the last check-in's. */
  void requireEnough() {
    requireEnough(latest);
  }

  /** For how long check-ins have had too few answers, if the last one had. */
  Duration lackingFor() {
    return Duration.ofNanos(System.nanoTime() - lackingSinceNanos);
  }

  /** Whether this process has passed complete evidence, and so is not on old disks. */
  synchronized boolean hasPassed() {
    followRecalls();
    return passedAfter.get() == breaks();
  }

  private void followRecalls() {
    long now = roster.get().lineage().recalledAt();
    if (now != recalledAt) {
      recalledAt = now;
      passedAfter.set(-1);
      exempt = Panel.NONE;
    }
  }

  private boolean isEnough(Evidence evidence) {
    return switch (evidence.weight()) {
      case COMPLETE -> true;
      case NEEDS_THE_OFFICE -> hasPassed();
      case INCOMPLETE -> false;
    };
  }
}
