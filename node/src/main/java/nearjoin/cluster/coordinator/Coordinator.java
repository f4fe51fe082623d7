package nearjoin.cluster.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import nearjoin.cluster.entities.EntityPublisher;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import org.jspecify.annotations.Nullable;

/** A leader's duties: to ask for the nightly run, to drive the runs, and to end overdue ones. */
public final class Coordinator implements AutoCloseable {
  private final VoterContext context;
  private final ResultStore results;
  private final EntityPublisher entities;
  private final Joins joins;
  private final Deadlines deadlines;
  private final RunPacing pacing;
  private final MedianClock clocks;
  private final LeadershipTransfer lead;
  private final CutOffLeader cutOff;
  private final NightlyRequest nights = new NightlyRequest(System::nanoTime);

  private final BackgroundTask task;
  private volatile @Nullable Driving driving;

  private record Driving(long run, RunDriver driver, Thread thread) {}

  public Coordinator(
      VoterContext context, ResultStore results, EntityPublisher entities, Joins joins) {
    this.context = context;
    this.results = results;
    this.entities = entities;
    this.joins = joins;

    pacing = new RunPacing(context.timing());
    clocks = new MedianClock(context);
    lead = new LeadershipTransfer(context);
    cutOff = new CutOffLeader(context, joins.signatures());
    deadlines = new Deadlines(context.clock(), clocks);
    task = new BackgroundTask(context.self() + " coordinates", context.timing(), this::runOnce);
    task.start();
  }

  /** Empty unless this voter is driving a run. */
  public Optional<Progress> progress() {
    return Optional.ofNullable(driving)
        .filter(current -> current.thread().isAlive())
        .map(current -> current.driver().board().progress());
  }

  @Override
  public void close() {
    task.close();
    stopDriving();
  }

  private boolean runOnce() throws InterruptedException {
    if (!context.log().leads() || !context.log().read(LogState::founded)) {
      stopDriving();
      joins.signatures().resign();
      cutOff.reset();
      return false;
    }
    for (RunReport run : deadlines.overdue(unfinished())) {
      context.log().append(new Entry.Fail(run.run(), overdue(run), context.clock().millis()));
    }
    if (context.log().read(state -> state.runs().hasRoomForNight())) {
      requestNight();
    }
    makeRoomForNights();
    nextToDrive().ifPresentOrElse(this::drive, this::rest);
    transferLeadIfDue();
    if (context.log().read(state -> state.settings().nightly() != null)) {
      clocks.compareIfDue();
    }
    return false;
  }

  private void makeRoomForNights() throws InterruptedException {
    Optional<Long> surplus = context.log().read(state -> OpenNights.surplus(state.runs()));
    if (surplus.isPresent()) {
      String reason = "Too many runs were waiting for offices. A later one covers this one.";
      context.log().append(new Entry.Fail(surplus.get(), reason, context.clock().millis()));
    }
  }

  private void transferLeadIfDue() throws InterruptedException {
    Driving current = driving;
    List<RunReport> runs = unfinished();
    if (current != null && !runs.isEmpty()) {
      lead.transferIfDue(runs.getFirst().run(), current.driver().board().ownDiskHasFailedFor());
    }
    lead.transferToOneOf(
        cutOff.betterVoters(progress().map(Progress::awaited).orElse(List.of())),
        "This node cannot reach an office that a run needs");
  }

  /** A queued run waits its turn, unless those under way are held up by an office that is away. */
  private OptionalLong nextToDrive() {
    Optional<Progress> now = progress();
    return context
        .log()
        .read(
            state -> {
              OptionalLong queued =
                  state
                      .runs()
                      .beginnable(new TreeSet<>(state.roster().offices()), state.settings());
              boolean begins =
                  queued.isPresent()
                      && (!state.runs().underWay()
                          || now.filter(
                                  it ->
                                      it.run() == queued.getAsLong()
                                          || (isHeldUp(it) && mayJoin(queued.getAsLong(), state)))
                              .isPresent());
              return begins ? queued : state.runs().resumable();
            });
  }

  private boolean mayJoin(long run, LogState state) {
    ProgressBoard board = Objects.requireNonNull(driving).driver().board();
    long newest = state.runs().unfinished().getLast().run();
    return pacing.admits(run, newest, board.hasOfferedInterim(), board.age());
  }

  private static boolean isHeldUp(Progress progress) {
    return !progress.awaited().isEmpty() && !progress.phase().equals(RunDriver.PUBLISHING);
  }

  private void requestNight() throws InterruptedException {
    Optional<Entry> request = scheduledRun();
    if (request.isPresent()) {
      clocks.compare();
      request = scheduledRun();
    }
    if (request.isEmpty()) {
      Instant now = clocks.now();
      request =
          results
              .lostLatestRun()
              .flatMap(run -> context.log().read(it -> NightlyRequest.replacing(run, now, it)));
    }
    if (request.isPresent()) {
      context.log().append(request.get());
    }
  }

  private Optional<Entry> scheduledRun() throws InterruptedException {
    Instant now = clocks.now();
    return context.log().read(state -> nights.dueAt(now, state));
  }

  private void drive(long run) {
    Driving current = driving;
    if (current == null || current.run() != run || !current.thread().isAlive()) {
      stopDriving();
      RunDriver driver = new RunDriver(context, results, entities, joins, run);
      if (current != null) {
        driver.board().goOnFrom(current.driver().board());
      }
      // A platform thread: building a result computes for long, and must not hold a carrier.
      driving =
          new Driving(run, driver, Thread.ofPlatform().daemon().name("run " + run).start(driver));
    }
  }

  /** The driver cannot tell the join itself: it may be stopped as soon as its run is published. */
  private void rest() {
    stopDriving();
    context
        .log()
        .read(state -> state.runs().latestComplete())
        .ifPresent(run -> joins.signatures().notePublished(run.run()));
  }

  private void stopDriving() {
    Driving current = driving;
    if (current != null) {
      BackgroundTask.stop(current.thread());
      driving = null;
    }
  }

  private List<RunReport> unfinished() {
    return context.log().read(state -> state.runs().unfinished());
  }

  private String overdue(RunReport run) {
    Driving current = driving;
    if (current == null) {
      return "The deadline passed before a leader could drive the run.";
    }
    String where = current.driver().board().whereStopped();
    return current.run() >= run.run()
        ? "The deadline passed " + where
        : "The deadline passed while run " + current.run() + " was " + where;
  }
}
