package nearjoin.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import nearjoin.common.error.NearjoinException;

/**
 * An operator who does not wait for one run before the next, and readers of both kinds of result.
 */
public final class OverlapClients {
  /** Asks one voter and no other. */
  public interface InterimSource {
    Optional<InterimReading> read(String voter) throws InterruptedException;
  }

  private final Service service;
  private final InterimSource interims;
  private final History history;
  private final Clients clients;
  private final Duration pause;
  private final List<CompletableFuture<RunFacts>> runs = new ArrayList<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final List<CompletableFuture<?>> readers = new ArrayList<>();

  /** The readers start at once. Every run of the cluster must be asked for through this. */
  public OverlapClients(
      Service service, InterimSource interims, History history, Clients clients, Duration pause) {
    this.service = service;
    this.interims = interims;
    this.history = history;
    this.clients = clients;
    this.pause = pause;
    readers.add(clients.readDuring(end));
    service.voters().forEach(voter -> readers.add(clients.start(() -> keepReading(voter))));
  }

  public void askByHand(Duration deadline) throws InterruptedException {
    History.Request request = history.asking();
    String key = UUID.randomUUID().toString();
    follow(clients.insist("start a run", () -> service.startRun(key, deadline)), request);
  }

  /** Waits for the schedule to ask, once the clocks have been moved to the next night. */
  public void askBySchedule(Runnable moveClocks) throws InterruptedException {
    History.Request request = history.asking();
    long run = runs.size() + 1L;
    moveClocks.run();
    clients.insist("see the schedule ask for run " + run, () -> service.outcome(run));
    follow(run, request);
  }

  /** Waits until the newest run has ended, or has an interim result that lacks no other office. */
  public void awaitResultWithout(Set<String> away) throws InterruptedException {
    clients.insistOnValue(
        "read a result of run %d that lacks only %s".formatted(runs.size(), away),
        () -> {
          Thread.sleep(pause);
          return Optional.of(away).filter(_ -> runs.getLast().isDone() || hasInterimWithout(away));
        });
  }

  /** Waits for every run's end, and stops the readers. */
  public List<RunFacts> finish() throws InterruptedException {
    clients.insistOnValue(
        "finish the runs",
        () -> {
          Thread.sleep(pause);
          return Optional.of(runs).filter(all -> all.stream().allMatch(CompletableFuture::isDone));
        });
    end.complete(null);
    readers.forEach(CompletableFuture::join);
    return runs.stream().map(CompletableFuture::join).toList();
  }

  private boolean hasInterimWithout(Set<String> away) {
    return history.interims().stream()
        .anyMatch(interim -> interim.run() == runs.size() && interim.lacksOnly(away));
  }

  private void follow(long run, History.Request request) {
    history.started(run, request);
    runs.add(clients.start(() -> awaitOutcome(run)));
  }

  /** Without a limit, since a run stays open for as long as an office is away. */
  private RunFacts awaitOutcome(long run) throws InterruptedException {
    while (true) {
      try {
        Optional<RunFacts> outcome = service.outcome(run);
        if (outcome.isPresent()) {
          history.finished(outcome.get());
          return outcome.get();
        }
      } catch (NearjoinException refused) {
        Thread.sleep(pause);
      }
    }
  }

  private String keepReading(String voter) throws InterruptedException {
    while (!end.isDone()) {
      long newestSeen = history.newestSeen();
      History.Erased erased = history.erased();
      try {
        interims.read(voter).ifPresent(interim -> history.read(voter, newestSeen, erased, interim));
      } catch (NearjoinException refused) {
        // A voter may always refuse. Only what it does say is judged.
      }
      Thread.sleep(pause);
    }
    return voter;
  }
}
