package nearjoin.cluster.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.resultstore.ResultStore;
import nearjoin.join.Join;
import org.jspecify.annotations.Nullable;

/**
 * A leader's duties: to ask for the nightly run, to drive runs in turn, and to end overdue ones.
 */
public final class Coordinator implements AutoCloseable {
  private final VoterContext seat;
  private final ResultStore archive;
  private final Join join;
  private final Deadlines deadlines;
  private final BackgroundTask chore;
  private volatile @Nullable Driving driving;

  private record Driving(long run, RunDriver driver, Thread thread) {}

  public Coordinator(VoterContext seat, ResultStore archive, Join join) {
    this.seat = seat;
    this.archive = archive;
    this.join = join;
    deadlines = new Deadlines(seat.clock());
    chore = new BackgroundTask(seat.self() + " coordinates", seat.timing(), this::tend);
    chore.start();
  }

  /** Empty unless this voter is driving a run. */
  public Optional<Progress> progress() {
    return Optional.ofNullable(driving)
        .filter(current -> current.thread().isAlive())
        .map(current -> current.driver().board().progress());
  }

  @Override
  public void close() {
    chore.close();
    stopDriving();
  }

  private boolean tend() throws InterruptedException {
    if (!seat.log().leads() || !seat.log().read(LogState::founded)) {
      stopDriving();
      return false;
    }
    for (RunReport run : deadlines.overdue(unfinished())) {
      seat.log().append(new Entry.Fail(run.run(), overdue(run), seat.clock().millis()));
    }
    List<RunReport> waiting = unfinished();
    if (waiting.isEmpty()) {
      stopDriving();
      requestNight();
    } else {
      drive(waiting.getFirst().run());
    }
    return false;
  }

  private void requestNight() throws InterruptedException {
    Instant now = seat.clock().instant();
    Optional<Entry> request = seat.log().read(state -> NightlyRequest.dueAt(now, state));
    if (request.isPresent()) {
      seat.log().append(request.get());
    }
  }

  private void drive(long run) {
    Driving current = driving;
    if (current == null || current.run() != run || !current.thread().isAlive()) {
      stopDriving();
      RunDriver driver = new RunDriver(seat, archive, join, run);
      // A platform thread: building a result computes for long, and must not hold a carrier.
      driving =
          new Driving(run, driver, Thread.ofPlatform().daemon().name("run " + run).start(driver));
    }
  }

  private void stopDriving() {
    Driving current = driving;
    if (current != null) {
      BackgroundTask.stop(current.thread());
      driving = null;
    }
  }

  private List<RunReport> unfinished() {
    return seat.log().read(state -> state.runs().unfinished());
  }

  private String overdue(RunReport run) {
    Driving current = driving;
    if (current == null) {
      return "The deadline passed before a leader could drive the run.";
    }
    String where = current.driver().board().whereStopped();
    return current.run() == run.run()
        ? "The deadline passed " + where
        : "The deadline passed while run " + current.run() + " was " + where;
  }
}
