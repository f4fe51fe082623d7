package nearjoin.cluster.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunDoubt;
import nearjoin.cluster.log.RunReport;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.concurrent.Parallel;

/**
 * Gives the offices each {@link PublicationNotice}. They need not be up together, so it outlasts an
 * attempt. A run that too few have heard of is <em>held</em>, so that later ones can go on.
 */
final class NoticeDelivery {
  private final VoterContext context;

  /** By office, the highest run whose notice it has saved. That covers all lower ones. */
  private final Map<String, Long> told = new ConcurrentHashMap<>();

  private volatile long heldUpTo;
  private volatile Map<String, String> untold = Map.of();

  NoticeDelivery(VoterContext context) {
    this.context = context;
  }

  /** Work that the wait leaves to its caller. */
  interface WhileAbsent {
    /** Returns whether to hold the run, and wait no longer. */
    boolean holds() throws InterruptedException;
  }

  /** Returns true once enough have saved it, or false if the run has ended or is held. */
  boolean give(long run, ProgressBoard board, WhileAbsent whileAbsent) throws InterruptedException {
    if (context.clusterVersion() < Release.FOURTH_VERSION) {
      return true;
    }
    long startNanos = System.nanoTime();
    context.log().append(new Entry.AnnounceRun(run));
    tell(run);
    while (isOpen(run) && !isKnownWellEnough(run)) {
      board.report(RunDriver.PUBLISHING, board.progress().owners(), untold);
      Duration age = Duration.ofNanos(System.nanoTime() - startNanos);
      if (age.compareTo(context.timing().patience()) >= 0 && whileAbsent.holds()) {
        heldUpTo = Math.max(heldUpTo, run);
        break;
      }
      Thread.sleep(context.timing().pauseForUntold(age));
      tell(run);
    }
    board.enter(RunDriver.PUBLISHING);
    return isOpen(run) && isKnownWellEnough(run);
  }

  boolean isHeld(long run) {
    return run <= heldUpTo && !isKnownWellEnough(run);
  }

  /** The offices that held runs wait for, each with the reason. */
  Map<String, String> awaited() {
    return newestHeld().isPresent() ? untold : Map.of();
  }

  /** Returns once no run that was held is open. */
  void giveForHeldRuns() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (running().anyMatch(run -> run <= heldUpTo)) {
      Optional<Long> run = newestHeld();
      if (run.isPresent()) {
        tell(run.get());
      }
      Thread.sleep(
          context.timing().pauseForUntold(Duration.ofNanos(System.nanoTime() - startNanos)));
    }
  }

  private Optional<Long> newestHeld() {
    return running().filter(this::isHeld).max(Long::compare);
  }

  private Stream<Long> running() {
    return context.log().read(state -> state.runs().running()).stream().map(RunReport::run);
  }

  private boolean isOpen(long run) {
    return !context.log().read(state -> state.runs().report(run)).finished();
  }

  private boolean isKnownWellEnough(long run) {
    List<String> hearers = context.log().read(LogState::roster).officesWithoutVote();
    return hearers.stream().filter(it -> knows(it, run)).count()
            >= PublicationNotice.needed(hearers.size())
        || context.log().read(state -> state.isExcusedFromNotice(run));
  }

  private boolean knows(String office, long run) {
    return told.getOrDefault(office, 0L) >= run;
  }

  /** A late answer still counts. */
  private void tell(long run) throws InterruptedException {
    long doubt = context.log().read(LogState::runDoubt).map(RunDoubt::epoch).orElse(0L);
    byte[] notice = new PublicationNotice(run, doubt).encode();
    Duration patience = context.timing().briefPatience();
    Map<String, String> reasons = new TreeMap<>();
    Parallel.askEachUntilQuiet(
            context.log().read(LogState::roster).offices().stream()
                .filter(it -> !knows(it, run))
                .toList(),
            context.timing().slowLeader(),
            office -> {
              byte[] answer =
                  context.transport().call(office, PublicationNotice.ROUTE, notice, patience);
              noteEarlierRun(new ByteReader(answer).number(), doubt);
              return told.merge(office, run, Math::max);
            })
        .failures()
        .forEach(
            (office, e) ->
                reasons.put(
                    office,
                    "It has not heard of the result, which `nearjoin voter trust` publishes anyway. "
                        + e.getMessage()));
    untold = reasons;
  }

  /** A resumed run may have been published in lost entries. This fails it in time. */
  private void noteEarlierRun(long run, long doubt) throws InterruptedException {
    if (context
        .log()
        .read(LogState::runDoubt)
        .filter(it -> it.epoch() == doubt && it.showsNewLoss(run))
        .isPresent()) {
      context.log().append(new Entry.NoteSeenRun(doubt, run, false, context.clock().millis()));
    }
  }
}
