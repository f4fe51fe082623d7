package nearjoin.cluster.coordinator;

import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.entities.EntityPublisher;
import nearjoin.cluster.history.LogHistory;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.resultstore.Publisher;
import nearjoin.cluster.resultstore.Publisher.Base;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Protocol;
import nearjoin.join.Join;
import nearjoin.join.OverlappingJoin;
import nearjoin.join.RunInput;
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

  private record RollCall(RunReport run, Set<String> absent) {
    static RollCall of(RunStateMachine runs, Attempt attempt) {
      return new RollCall(runs.report(attempt.run()), runs.withoutCutoff(attempt));
    }
  }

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
    context.log().append(new Entry.Begin(attempt, protocol == Protocol.SIGNATURES));
    TrafficCount count = new TrafficCount(context, attempt);
    if (context.log().read(state -> state.runs().areUnder(Protocol.SIGNATURES))) {
      while (context.log().read(state -> state.runs().underWay())) {
        driveOverlapping(count);
      }
    } else {
      collectCutoffs();
      board.enter("join");
      Optional<Base> base = publisher.base();
      LoggedControl control = new LoggedControl(context, attempt, results, board);
      publish(
          attempt.run(),
          base,
          joins.postings().run(input(report(attempt.run()), base), control),
          count);
    }
  }

  /** Publishes one run. The join goes to work on each office's cutoff as soon as that is logged. */
  private void driveOverlapping(TrafficCount count) throws InterruptedException {
    try (ExecutorService meanwhile = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        Future<?> cutoffs =
            meanwhile.submit(
                () -> {
                  new CutoffRound(context, attempt, board).run();
                  return null;
                });

        Optional<Base> base = publisher.base();
        OverlappingJoin.Completed completed =
            joins
                .signatures()
                .run(
                    new LoggedOpenRuns(
                        context,
                        attempt,
                        new WindowReader(attempt),
                        publisher,
                        base,
                        board,
                        cutoffs));
        publish(completed.run(), base, completed.outcome(), count);
      } finally {
        meanwhile.shutdownNow();
      }
    }
  }

  private void collectCutoffs() throws InterruptedException {
    try (ExecutorService meanwhile = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        meanwhile.execute(this::giveHeadStart);
        new CutoffRound(context, attempt, board).run();
      } finally {
        meanwhile.shutdownNow();
      }
    }
  }

  /** Once an office counts as absent, the others get on with what they can do without it. */
  private void giveHeadStart() {
    try {
      Thread.sleep(context.timing().patience());
      // The status view goes on naming the absent offices.
      ProgressBoard unseen = new ProgressBoard(context, attempt.run());
      RollCall roll = context.log().read(state -> RollCall.of(state.runs(), attempt));
      joins
          .postings()
          .headStart(
              input(roll.run(), new Publisher(results, unseen).base()),
              roll.absent(),
              new LoggedControl(context, attempt, results, unseen));
    } catch (InterruptedException | NearjoinException _) {
      // The run itself does what is left, and meets any fault again.
    }
  }

  private RunInput input(RunReport run, Optional<Base> base) {
    long baseRun = base.map(it -> it.report().run()).orElse(0L);
    Optional<byte[]> checkpoint =
        context.log().read(state -> CheckpointTie.checkpointOf(baseRun, Protocol.POSTINGS, state));
    RunInput.Base built =
        base.flatMap(
                it ->
                    checkpoint.map(
                        left ->
                            new RunInput.Base(it.report().cutoffs(), it.result().blocks(), left)))
            .orElse(null);
    List<String> owners =
        Owners.among(run.cutoffs().keySet(), context.log().read(LogState::roster));
    boolean withDigests = context.log().read(Publisher::writesDigests);
    int version = context.log().read(LogState::roster).clusterVersion();
    return new RunInput(
        run.run(),
        run.settings(),
        run.cutoffs(),
        owners,
        built,
        withDigests,
        version >= Release.FOURTH_VERSION,
        version >= Release.FIFTH_VERSION);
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
