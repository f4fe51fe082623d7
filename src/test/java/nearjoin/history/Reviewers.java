package nearjoin.history;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A night of the {@link Clients}, with auditors who give verdicts and an admin who erases. */
public final class Reviewers {
  private final Clients clients;
  private final Auditors auditors;
  private final Erasures erasures;
  private final Random random;

  /** Above those of any script. */
  private int serial = 1_000_000_000;

  public Reviewers(
      Clients clients, History history, ReviewService service, Disks disks, long seed) {
    this.clients = clients;
    random = new Random(new SplittableRandom(~seed).nextLong());
    auditors = new Auditors(clients, history, service);
    erasures = new Erasures(clients, history, service, disks, new Random(random.nextLong()));
  }

  /** If the erasure fails the run, another is asked for, though the erasure may be incomplete. */
  public RunFacts night(Map<String, List<Edit>> scripted, Duration deadline, Runnable onAsking) {
    Day day = new Day(scripted, () -> serial++);
    auditors.rewriteSome(day, random);
    CompletableFuture<?> erasure = erasures.begin(day);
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

  /** Call it after each night, once the cluster is healed. */
  public void morning() throws InterruptedException {
    erasures.finish();
    clients.readFromEveryVoter();
  }

  /** Call it after the last run. */
  public void finish() throws InterruptedException {
    auditors.readAll();
  }
}
