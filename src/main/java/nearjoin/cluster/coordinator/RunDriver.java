package nearjoin.cluster.coordinator;

import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Member;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.RunStateMachine;
import nearjoin.cluster.log.RunTraffic;
import nearjoin.cluster.resultstore.Publisher;
import nearjoin.cluster.resultstore.Publisher.Base;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.Join;
import nearjoin.join.RunInput;
import nearjoin.records.store.Position;
import nearjoin.results.query.Result;

/** One attempt to take a run from its plan to its publication. */
final class RunDriver implements Runnable {
  private static final System.Logger LOG = System.getLogger(RunDriver.class.getName());

  private final VoterContext seat;
  private final ResultStore archive;
  private final Join join;
  private final Attempt attempt;
  private final ProgressBoard board;

  private record RollCall(RunReport run, Set<String> absent) {
    static RollCall of(RunStateMachine runs, Attempt attempt) {
      return new RollCall(runs.report(attempt.run()), runs.withoutCutoff(attempt));
    }
  }

  RunDriver(VoterContext seat, ResultStore archive, Join join, long run) {
    this.seat = seat;
    this.archive = archive;
    this.join = join;
    attempt = new Attempt(run, seat.self(), ThreadLocalRandom.current().nextLong());
    board = new ProgressBoard(seat, run);
  }

  ProgressBoard board() {
    return board;
  }

  @Override
  public void run() {
    try {
      try {
        drive();
      } catch (RuntimeException | OutOfMemoryError e) {
        failOn(e);
      }
    } catch (InterruptedException | NearjoinException e) {
      // The run has ended, or the next attempt will take it up.
    }
  }

  private void drive() throws InterruptedException {
    seat.log().append(new Entry.Begin(attempt));
    TrafficCount count = new TrafficCount(seat, attempt);
    collectCutoffs();

    RunReport run = report();
    board.enter("join");
    Publisher publisher = new Publisher(archive, board);
    Optional<Base> base = publisher.base();
    Join.Outcome outcome =
        join.run(input(run, base), new LoggedControl(seat, attempt, archive, board));

    board.enter("publish");
    Publisher.Prepared prepared = publisher.prepare(run, base, outcome.delta());
    publish(outcome, prepared, count.collect(outcome.carry().length));
  }

  private void collectCutoffs() throws InterruptedException {
    try (ExecutorService meanwhile = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        meanwhile.execute(this::giveHeadStart);
        new CutoffRound(seat, attempt, board).run();
      } finally {
        meanwhile.shutdownNow();
      }
    }
  }

  /** Once an office counts as absent, the others get on with what they can do without it. */
  private void giveHeadStart() {
    try {
      Thread.sleep(seat.timing().patience());
      // The status view goes on naming the absent offices.
      ProgressBoard unseen = new ProgressBoard(seat, attempt.run());
      RollCall roll = seat.log().read(state -> RollCall.of(state.runs(), attempt));
      join.headStart(
          input(roll.run(), new Publisher(archive, unseen).base()),
          roll.absent(),
          new LoggedControl(seat, attempt, archive, unseen));
    } catch (InterruptedException | NearjoinException _) {
      // The run itself does what is left, and meets any fault again.
    }
  }

  private RunInput input(RunReport run, Optional<Base> base) {
    byte[] carry = seat.log().read(state -> state.runs().carry());
    RunInput.Base built =
        base.map(it -> new RunInput.Base(it.report().cutoffs(), it.result().blocks(), carry))
            .orElse(null);
    return new RunInput(run.run(), run.settings(), run.cutoffs(), owners(run), built);
  }

  /** Voters come last, since their links carry the results. With none fit, any office will do. */
  private List<String> owners(RunReport run) {
    List<Member> offices =
        seat.log().read(LogState::roster).members().values().stream()
            .filter(member -> run.cutoffs().containsKey(member.office()))
            .sorted(Comparator.comparing(Member::voter))
            .toList();
    boolean anyFit = offices.stream().anyMatch(Member::ownerFit);
    return offices.stream().filter(one -> one.ownerFit() || !anyFit).map(Member::office).toList();
  }

  private void publish(Join.Outcome outcome, Publisher.Prepared prepared, RunTraffic traffic)
      throws InterruptedException {
    RunReport run = report();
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
            outcome.notes(),
            seat.log().read(LogState::losses).stream()
                .filter(loss -> run.cutoffs().containsKey(loss.office()))
                .toList());
    seat.log()
        .append(
            new Entry.Publish(
                attempt,
                facts,
                outcome.carry(),
                board.progress().owners(),
                seat.clock().millis(),
                prepared.rerun()));
  }

  private RunReport report() {
    return seat.log().read(state -> state.runs().report(attempt.run()));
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
    seat.log().append(new Entry.Fail(attempt.run(), reason, seat.clock().millis()));
  }
}
