package nearjoin.history;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A night of the {@link Clients}, with auditors who give verdicts and an admin who erases. */
public final class Reviewers {
  private static final int RUNS_READ_AGAIN = 4;

  private final Clients clients;
  private final History history;
  private final ReviewService service;
  private final Auditors auditors;
  private final Erasures erasures;
  private final Random random;

  /** Above those of any script. */
  private int serial = 1_000_000_000;

  public Reviewers(
      Clients clients, History history, ReviewService service, Disks disks, long seed) {
    this.clients = clients;
    this.history = history;
    this.service = service;
    random = new Random(new SplittableRandom(~seed).nextLong());
    auditors = new Auditors(clients, history, service);
    erasures = new Erasures(clients, history, service, disks, new Random(random.nextLong()));
  }

  /** If the erasure fails the run, another is asked for, though the erasure may be incomplete. */
  public RunFacts night(Map<String, List<Edit>> scripted, Duration deadline, Runnable onAsking) {
    Day day = new Day(scripted, () -> serial++);
    auditors.rewriteSome(day, random);
    erasures.plantIn(day);
    CompletableFuture<?> erasure = erasures.begin(day, history.members());
    boolean erases = !erasure.isDone();
    CompletableFuture<Void> end = new CompletableFuture<>();
    CompletableFuture<Void> judging = auditors.workUntil(end);
    RunFacts run;
    try {
      run = clients.night(day.edits, deadline, onAsking);
      erasure.join();
      if (erases && run.failure().contains("erased")) {
        run = clients.night(Map.of(), deadline);
      }
    } finally {
      end.complete(null);
    }
    judging.join();
    return run;
  }

  /** For a scenario with nights of its own: the same day, with some records to erase later. */
  public Map<String, List<Edit>> withErasable(Map<String, List<Edit>> scripted) {
    Day day = new Day(scripted, () -> serial++);
    erasures.plantIn(day);
    return day.edits;
  }

  /** Mostly tries to erase one of those. Returns its office. No writer may be at work. */
  public Set<String> tryToErase(Collection<String> offices) {
    Day day = new Day(Map.of(), () -> serial++);
    CompletableFuture<?> erasure = erasures.begin(day, offices);
    clients.write(day.edits, Duration.ZERO).join();
    erasure.join();
    return day.edits.keySet();
  }

  /** Call it after each night, once the cluster is healed. It reads new verdicts and kept runs. */
  public void morning() throws InterruptedException {
    auditors.readNewOnes();
    erasures.finish();
    List<RunFacts> complete = history.completeRuns();
    for (RunFacts run :
        complete.subList(Math.max(0, complete.size() - RUNS_READ_AGAIN), complete.size())) {
      for (String voter : clients.voters()) {
        clients.insist("read run " + run.run() + " from " + voter, () -> read(voter, run.run()));
      }
    }
  }

  /** Call it after the last run. */
  public void finish() throws InterruptedException {
    auditors.readAll();
  }

  private long read(String voter, long run) throws InterruptedException {
    History.Erased erased = history.erased();
    service
        .pairs(voter, run)
        .ifPresent(
            pairs -> history.read(voter, History.NO_RUN, erased, new Service.Reading(run, pairs)));
    return run;
  }
}
