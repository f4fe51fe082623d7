package nearjoin.cluster.witness;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.BackgroundTask;
import nearjoin.cluster.log.Panel;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.records.store.BranchPosition;
import org.jspecify.annotations.Nullable;

/**
 * Has an office's witnesses hold its position. It reports to no more of them than are {@link
 * Panel#wanted}, and turns to the spare as soon as one fails or is late. Each has one report under
 * way, and the writes that arrive meanwhile share the next. An office that does not write sends
 * nothing.
 */
public final class WitnessClient implements AutoCloseable {
  /** The office's side. The client holds no lock while it calls these. */
  public interface Office {
    /** What is saved, and who is to hold it. Null while there is nothing that may be reported. */
    @Nullable Task task();

    /** Comes before each report: whether this process may still speak for its office. */
    boolean isStillOpen() throws InterruptedException;

    /**
     * Throws unless this process is the claimant, or the witness finds it at the office's address.
     */
    void requireAddress(String witness, long claimant) throws InterruptedException;

    /** Throws unless the office's history passes through all of them. */
    void requireHistory(List<BranchPosition> positions);

    /** A witness has seen a later roster than this one. Throws if none can be had. */
    void replaceRoster(long version) throws InterruptedException;

    /** A witness has failed. It may have moved, or know that the office is no member any more. */
    void noteFailure(NearjoinException failure);

    /** A witness holds more than before. A voter adds the tag of the office's credentials. */
    void noteHeld(String witness, OptionalInt credentials) throws InterruptedException;
  }

  /** A position that is on the office's own disks: else a crash would look like a loss. */
  public record Task(BranchPosition position, Panel panel, long rosterVersion) {}

  private final String self;
  private final Office office;
  private final WitnessReport.Carrier carrier;
  private final Timing timing;
  private final Map<String, WitnessLink> links = new HashMap<>();
  private final Semaphore news = new Semaphore(0);
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final BackgroundTask sender;

  public WitnessClient(String self, Office office, WitnessReport.Carrier carrier, Timing timing) {
    this.self = self;
    this.office = office;
    this.carrier = carrier;
    this.timing = timing;
    sender = new BackgroundTask(self + " reports to its witnesses", timing, this::sendForEver);
  }

  public void start() {
    sender.start();
  }

  /** The office's task may have changed. */
  public void wake() {
    news.release();
  }

  /** Whether enough of the panel hold this position, or a later one. */
  public boolean isHeld(BranchPosition position, Panel panel) {
    return holders(position, panel) >= panel.needed();
  }

  private synchronized long holders(BranchPosition position, Panel panel) {
    return panel.named().stream().filter(it -> linkTo(it).holds(position)).count();
  }

  /** Those of the panel that do not hold the position. */
  public synchronized List<String> lacking(BranchPosition position, Panel panel) {
    return panel.named().stream().filter(it -> !linkTo(it).holds(position)).sorted().toList();
  }

  /** A witness that has lost what it confirmed is sent the position again. */
  public synchronized void compare(Inquiry inquiry) {
    inquiry
        .answersAbout(self)
        .forEach((witness, answer) -> linkTo(witness).compare(answer.positionsOf(self)));
    wake();
  }

  @Override
  public void close() {
    sender.close();
    calls.shutdownNow();
    calls.close();
  }

  private boolean sendForEver() throws InterruptedException {
    while (true) {
      news.drainPermits();
      Task task = office.task();
      Duration rest = timing.pause();
      if (task != null
          && holders(task.position(), task.panel()) < task.panel().wanted()
          && office.isStillOpen()) {
        rest = send(task);
      }
      var _ = news.tryAcquire(rest.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  /** Returns how long it may rest without news. */
  private synchronized Duration send(Task task) {
    long now = System.nanoTime();
    List<WitnessLink> panel = task.panel().named().stream().map(this::linkTo).toList();
    panel.forEach(link -> link.noteTime(now));
    // The office stays with those that have served it longest without trouble.
    panel.stream()
        .filter(link -> link.holds(task.position()) || link.isHopeful())
        .sorted(
            Comparator.comparing((WitnessLink link) -> !link.holds(task.position()))
                .thenComparing(
                    Comparator.comparingLong((WitnessLink it) -> it.calm(now)).reversed()))
        .limit(task.panel().wanted())
        .filter(link -> link.isIdle() && !link.holds(task.position()))
        .forEach(link -> begin(link, task, now));
    return Duration.ofNanos(
        panel.stream().mapToLong(link -> link.nanosUntilChange(now)).min().orElseThrow());
  }

  private void begin(WitnessLink link, Task task, long now) {
    WitnessReport report = link.begin(task.position(), task.rosterVersion(), now);
    calls.execute(() -> call(link, report));
  }

  private void call(WitnessLink link, WitnessReport report) {
    boolean answered = false;
    try {
      take(link, report, carry(link, report));
      answered = true;
    } catch (NearjoinException | InterruptedException _) {
      // The link rests, and the write's refusal names the witness.
    } finally {
      synchronized (this) {
        link.end(answered, System.nanoTime());
      }
      wake();
    }
  }

  private WitnessReceipt carry(WitnessLink link, WitnessReport report) throws InterruptedException {
    try {
      return carrier.carry(link.witness(), report);
    } catch (NearjoinException e) {
      office.noteFailure(e);
      throw e;
    }
  }

  private void take(WitnessLink link, WitnessReport report, WitnessReceipt receipt)
      throws InterruptedException {
    switch (receipt) {
      case WitnessReceipt.Held(OptionalInt credentials) -> {
        synchronized (this) {
          link.noteHeld(report.position());
        }
        office.noteHeld(link.witness(), credentials);
      }
      case WitnessReceipt.HoldsOthers others -> {
        office.requireHistory(others.positions());
        if (others.claimant() != null) {
          office.requireAddress(link.witness(), others.claimant());
        }
        synchronized (this) {
          // Another witness may have restarted on an old disk, and caught up from this one.
          links.values().forEach(WitnessLink::doubt);
          link.noteHolds(others);
        }
      }
      case WitnessReceipt.RosterIsOld _ -> office.replaceRoster(report.rosterVersion());
    }
  }

  private WitnessLink linkTo(String witness) {
    return links.computeIfAbsent(witness, _ -> new WitnessLink(witness, timing));
  }
}
