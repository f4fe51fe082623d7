package nearjoin.server.node.office;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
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
import org.jspecify.annotations.Nullable;

/**
 * The part of a check-in that asks the office's witnesses, and what follows from their answers.
 *
 * <p>The office may write although some are absent, if it has heard one from every set that may
 * hold a write. Where write quorums meet, its reports see to that: no witness gives up a position
 * that the office has not found in its history. But a cutoff, a stated loss and the release of
 * former witnesses each say that nothing more is known, and so wait for evidence that is enough.
 */
final class WitnessCheck {
  private final NodeContext context;
  private final Supplier<Roster> roster;
  private volatile Consumer<Inquiry> listener = _ -> {};
  private volatile Evidence latest = Evidence.NONE;
  private volatile long lackingSinceNanos;
  private final long firstProcess = ThreadLocalRandom.current().nextLong();
  private final AtomicInteger takeovers = new AtomicInteger();

  /** How many takeovers there had been when the store last passed complete evidence. */
  private final AtomicInteger passedAfter = new AtomicInteger(-1);

  private volatile OptionalLong releaseDue = OptionalLong.empty();

  /** The panel to which the office may report although it has not passed complete evidence. */
  private volatile Panel exempt = Panel.NONE;

  private volatile boolean trusted;

  /**
   * The {@link Lineage#recalledAt} of the last check-in that passed. It knew no later witnesses.
   */
  private long recalledAt;

  WitnessCheck(NodeContext context, Supplier<Roster> roster) {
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
    trusted = false;
    releaseDue = OptionalLong.empty();
  }

  /** Names this process to its witnesses. */
  long process() {
    return firstProcess + takeovers.get();
  }

  int takeovers() {
    return takeovers.get();
  }

  /**
   * The store has passed the evidence, under a roster that is no older than the panels'.
   *
   * @param takeoversBefore as counted before the evidence was asked for
   */
  synchronized void notePassed(@Nullable Panels panels, Evidence evidence, int takeoversBefore) {
    followRecalls();
    if (panels != null && panels.rosterVersion() < recalledAt) {
      return;
    }
    if (evidence.weight() == Evidence.Weight.COMPLETE) {
      passedAfter.accumulateAndGet(takeoversBefore, Math::max);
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
  }

  /** Present while this panel could confirm a write on top of old disks. */
  Optional<NearjoinException> whyNoWrites(Panel panel) {
    if (hasPassed() || trusted || panel.equals(exempt)) {
      return Optional.empty();
    }
    List<String> absent = latest.absent();
    return Optional.of(
        new NearjoinException(
            ErrorCode.NOT_READY,
            ("%1$s acknowledges no write until it has checked its records with %2$s. It still"
                    + " serves reads. If its disks are not old ones, run `nearjoin voter trust %1$s --yes`.")
                .formatted(
                    context.office(),
                    absent.isEmpty()
                        ? "its witnesses"
                        : "its witness " + String.join(" or ", absent))));
  }

  /** Whether a witness from each set that may hold a write has answered since the start. */
  boolean rulesOutOldDisks() {
    return hasPassed() || !exempt.equals(Panel.NONE);
  }

  /** The operator lets the office write without the absent witnesses. Its cutoffs still wait. */
  void trust() {
    if (!isEnough(latest)) {
      trusted = true;
    }
  }

  /** The roster's version, if the office may release its former witnesses under it. */
  OptionalLong releaseDue() {
    return releaseDue;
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
    return passedAfter.get() == takeovers.get();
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
