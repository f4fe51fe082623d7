package nearjoin.cluster.coordinator;

import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.entities.EntityPublisher;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.resultstore.Publisher;
import nearjoin.cluster.resultstore.Publisher.Base;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.join.Join;
import nearjoin.records.store.Position;
import nearjoin.results.query.Result;

/** One attempt to take a run, and any older ones that are still open, to publication. */
final class RunDriver implements Runnable {
  private static final System.Logger LOG = System.getLogger(RunDriver.class.getName());

  static final String PUBLISHING = "publish";

  private final VoterContext context;
  private final ResultStore results;
  private final EntityPublisher entities;
  private final Joins joins;

  private final Publisher publisher;
  private final Attempt attempt;
  private final ProgressBoard board;

  RunDriver(
      VoterContext context, ResultStore results, EntityPublisher entities, Joins joins, long run) {
    this.context = context;
    this.results = results;
    this.entities = entities;
    this.joins = joins;
    attempt = new Attempt(run, context.self(), ThreadLocalRandom.current().nextLong());
    board = new ProgressBoard(context, run);
    publisher = new Publisher(results, board);
  }

  ProgressBoard board() {
    return board;
  }

  @Override
  public void run() {
    try {
      try {
        drive();
      } catch (RuntimeException | VirtualMachineError e) {
        failOn(e);
      }
    } catch (InterruptedException | NearjoinException e) {
      // The run has ended, or the next attempt will take it up.
    }
  }

  private void drive() throws InterruptedException {
    Protocol protocol = context.log().read(state -> state.settings().protocol());
    context.log().append(new Entry.Begin(attempt, protocol.overlapsRuns()));
    TrafficCount count = new TrafficCount(context, attempt);
    Join join = joins.of(context.log().read(state -> state.runs().protocol(attempt)));
    while (context.log().read(state -> state.runs().underWay())) {
      drive(join, count);
    }
  }

  /** Publishes one run. The join goes to work on each office's cutoff as soon as that is logged. */
  private void drive(Join join, TrafficCount count) throws InterruptedException {
    try (ExecutorService meanwhile = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Future<?> cutoffs =
            meanwhile.submit(
                () -> {
                  new CutoffRound(context, attempt, board).run();
                  return null;
                });

        Optional<Base> base = publisher.base();
        Join.Completed completed =
            join.run(
                new LoggedOpenRuns(
                    context, attempt, new WindowReader(attempt), publisher, base, board, cutoffs),
                new LoggedControl(context, attempt, results, board, cutoffs));
        publish(completed.run(), base, completed.outcome(), count);
      } finally {
        meanwhile.shutdownNow();
      }
    }
  }

  private void publish(long number, Optional<Base> base, Join.Outcome outcome, TrafficCount count)
      throws InterruptedException {
    ProgressBoard.Absences absences = board.absences();
    board.enter(PUBLISHING);
    RunReport run = report(number);
    Publisher.Prepared prepared = publisher.prepare(run, base, outcome.deltas());
    EntityPublisher.Prepared table = entities.prepare(run, prepared.result(), board);
    if (!new NoticeDelivery(context, number).give(board)) {
      return;
    }
    RunTraffic traffic = count.collect(run, outcome.checkpoint().length, absences);
    Result result = prepared.result();
    Collection<Position> cutoffs = run.cutoffs().values();
    RunReport.Published facts =
        new RunReport.Published(
            cutoffs.stream().mapToLong(Position::records).sum(),
            cutoffs.stream().mapToLong(Position::dataBytes).sum(),
            result.summary().pairs(),
            prepared.changes().newPairs(),
            prepared.changes().gonePairs(),
            result.summary().largestCluster(),
            result.digest(),
            traffic,
            withLossOfTheLog(table.addTo(outcome.notes())),
            context.log().read(state -> state.lossesIn(run)));
    context
        .log()
        .append(
            context
                .log()
                .read(state -> CheckpointTie.before(attempt, number, outcome.checkpoint(), state)));
    context
        .log()
        .append(
            new Entry.Publish(
                attempt,
                facts,
                outcome.checkpoint(),
                board.progress().owners(),
                context.clock().millis(),
                prepared.rerun(),
                number,
                table.publication()));
  }

  private Map<String, String> withLossOfTheLog(Map<String, String> notes) {
    Map<String, String> all = new LinkedHashMap<>(notes);
    context
        .log()
        .read(state -> state.history().flatMap(LogHistory::lossAcceptedAtMillis))
        .ifPresent(
            millis ->
                all.put(
                    "run_log_went_back",
                    "The voters lost saved changes, such as runs, verdicts or settings, before %s. An admin let them go on."
                        .formatted(Instant.ofEpochSecond(millis / 1000))));
    return all;
  }

  private RunReport report(long run) {
    return context.log().read(state -> state.runs().report(run));
  }

  /** Losing the lead, or being told to stop, is no fault of the run's. */
  private void failOn(Throwable failure) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    if (failure instanceof NearjoinException known && known.code() == ErrorCode.NOT_LEADER) {
      throw known;
    }
    LOG.log(Level.WARNING, "Run " + attempt.run() + " failed.", failure);
    String cause = failure instanceof NearjoinException ? failure.getMessage() : failure.toString();
    String reason = "%s The run stopped %s".formatted(cause, board.whereStopped());
    for (RunReport run : context.log().read(state -> state.runs().running())) {
      if (run.run() <= attempt.run()) {
        context.log().append(new Entry.Fail(run.run(), reason, context.clock().millis()));
      }
    }
  }
}
