package nearjoin.cluster.coordinator;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.coordinator.OfficeCalls.Cutoff;
import nearjoin.cluster.coordinator.OfficeCalls.CutoffRequest;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.CopyVersions;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.witness.Evidence;
import nearjoin.cluster.witness.RepeatedInquiry;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.concurrent.Replies;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.records.sources.InputReport;
import nearjoin.records.store.BranchPosition;
import nearjoin.records.store.Position;
import nearjoin.records.tokens.MatchSettings;

/** Asks every office for its cutoff, and logs the answers in batches. It skips no office. */
final class CutoffRound {
  /** More runs than an absent office can be expected to have seen alone. */
  private static final long UNHEARD_RUNS = 100;

  private final VoterContext context;
  private final Attempt attempt;
  private final ProgressBoard board;
  private final Map<String, BranchPosition> unlogged = new ConcurrentHashMap<>();
  private final Map<String, InputReport> inputs = new ConcurrentHashMap<>();
  private final Lock skipping = new ReentrantLock();

  /** It begins after the run was asked for, so it covers every write acknowledged by then. */
  private final RepeatedInquiry inquiry;

  CutoffRound(VoterContext context, Attempt attempt, ProgressBoard board) {
    this.context = context;
    this.attempt = attempt;
    this.board = board;
    inquiry =
        new RepeatedInquiry(context.transport(), context.timing(), context.log(), this::missing);
  }

  void run() throws InterruptedException {
    // Waiting would not help, since a run's offices are fixed when it begins.
    Optional<String> disputed = context.log().read(LogState::roster).whyDisputed();
    if (disputed.isPresent()) {
      throw failRuns(disputed.get(), attempt.run());
    }
    Set<String> offices = missing();
    boolean overlapping = context.log().read(state -> state.runs().mayOverlap());
    CountDownLatch unanswered = new CountDownLatch(offices.size());
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Map<String, Future<?>> asking = new TreeMap<>();
        for (String office : offices) {
          asking.put(
              office,
              threads.submit(
                  () -> {
                    RetryPolicy.Request<BranchPosition> request = () -> ask(office);
                    unlogged.put(
                        office,
                        overlapping
                            ? board.waitOut(office, request)
                            : board.retryUntilSuccess(office, request));
                    unanswered.countDown();
                    return null;
                  }));
        }
        logAnswers(asking, unanswered);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void logAnswers(Map<String, Future<?>> asking, CountDownLatch unanswered)
      throws InterruptedException {
    long sinceMillis = context.clock().millis();
    while (!asking.isEmpty()) {
      boolean all = awaitBatch(unanswered);
      Map<String, BranchPosition> batch = new TreeMap<>(unlogged);
      if (!batch.isEmpty()) {
        Map<String, InputReport> told = new TreeMap<>(inputs);
        told.keySet().retainAll(batch.keySet());
        context
            .log()
            .append(
                new Entry.LogCutoffs(
                    attempt,
                    BranchPosition.positionsOf(batch),
                    told,
                    BranchPosition.branchesOf(batch)));
        unlogged.keySet().removeAll(batch.keySet());
      }
      asking.values().forEach(Parallel::throwIfFailed);
      // An office also stops being missed when an operator retires it.
      Set<String> missing = missing();
      for (String office : Set.copyOf(asking.keySet())) {
        if (!missing.contains(office)) {
          Objects.requireNonNull(asking.remove(office)).cancel(true);
          board.arrived(office);
        } else if (!all
            && context.clock().millis() - sinceMillis >= context.timing().electionMs() / 2) {
          board.awaitSilent(office, sinceMillis);
        }
      }
    }
  }

  /** Waits until all have answered, or the answers pause, or half an election timeout is over. */
  private boolean awaitBatch(CountDownLatch unanswered) throws InterruptedException {
    long end = System.nanoTime() + context.timing().election().toNanos() / 2;
    for (long before = -1;
        end - System.nanoTime() > 0 && (unlogged.isEmpty() || unanswered.getCount() != before); ) {
      before = unanswered.getCount();
      if (unanswered.await(context.timing().pause().toNanos(), TimeUnit.NANOSECONDS)) {
        return true;
      }
    }
    return false;
  }

  private Set<String> missing() {
    return context.log().read(state -> state.runs().withoutCutoff(attempt));
  }

  private BranchPosition ask(String office) throws InterruptedException {
    Cutoff cutoff = cutoffOf(office);
    Roster roster = context.log().read(LogState::roster);
    if (cutoff.rosterVersion() != roster.version() && roster.version() > 0) {
      context.sendRoster(office, roster, context.timing().patience());
      if (cutoff.rosterVersion() < roster.epoch()
          || (roster.epoch() > 0 && cutoff.rosterVersion() > roster.version())) {
        // Only now does it know that it has a roster to hand in.
        throw new NearjoinException(
            ErrorCode.NOT_READY, office + " has a roster of another epoch.");
      }
    }
    if (cutoff.position() == null) {
      throw skipSeenNumbers(office, cutoff.lastRun());
    }

    if (cutoff.input() != null) {
      inputs.put(office, cutoff.input());
    }
    return cutoff.position();
  }

  /** For a run log that has gone back. */
  private NearjoinException failRuns(String reason, long highestSeen) throws InterruptedException {
    Entry.Fail failure = new Entry.Fail(attempt.run(), reason, context.clock().millis());
    context.log().append(new Entry.SkipNumbers(highestSeen, failure));
    return new NearjoinException(ErrorCode.SUPERSEDED, reason);
  }

  private Cutoff cutoffOf(String office) throws InterruptedException {
    Evidence witnessed = inquiry.about(office);
    if (witnessed.weight() == Evidence.Weight.INCOMPLETE) {
      // The office would only say the same.
      throw witnessed.shortfall(office);
    }
    CutoffRequest request = context.log().read(state -> request(state, office, witnessed));
    Cutoff cutoff =
        OfficeCalls.CUTOFF.ask(
            context.transport(),
            office,
            request,
            context.clusterVersion(),
            context.timing().patience());
    if (request.witnessed() != null && !cutoff.passedWitnesses()) {
      // Its machine has gone back to before the upgrade. The roster tells it so.
      Roster roster = context.log().read(LogState::roster);
      OfficeCalls.ROSTER.ask(context.transport(), office, roster, context.timing().patience());
      throw new NearjoinException(
          ErrorCode.NOT_READY,
          office + " runs a release that cannot check its records with its witnesses. Upgrade it.");
    }
    return cutoff;
  }

  /** Hears the other offices first, or each higher number among them would cost another run. */
  private NearjoinException skipSeenNumbers(String office, long seen) throws InterruptedException {
    skipping.lockInterruptibly();
    try {
      Replies<Cutoff> replies = Parallel.askEach(missing(), this::cutoffOf);
      long highest =
          replies.answers().values().stream().mapToLong(Cutoff::lastRun).reduce(seen, Math::max)
              + (replies.failures().isEmpty() ? 0 : UNHEARD_RUNS);
      String reason =
          "The run log has gone back: %s has seen run %d already. Run again, for a higher number."
              .formatted(office, seen);
      return failRuns(reason, highest);
    } finally {
      skipping.unlock();
    }
  }

  private CutoffRequest request(LogState state, String office, Evidence witnessed) {
    Evidence news = witnessed.unlogged(state, office);
    Optional<Position> oldestKept =
        state.runs().kept().stream()
            .map(run -> run.cutoffs().get(office))
            .filter(Objects::nonNull)
            .findFirst();
    MatchSettings settings = state.runs().report(attempt.run()).settings();
    return new CutoffRequest(
        attempt.run(),
        state.runs().identity(attempt),
        state.histories().logged(office).orElse(null),
        state.histories().displaced(office).orElse(null),
        oldestKept.orElse(null),
        settings.equals(MatchSettings.DEFAULT) ? null : settings.at(office),
        CopyVersions.credentialsOf(state, office),
        news.equals(Evidence.NONE) ? null : news);
  }
}
