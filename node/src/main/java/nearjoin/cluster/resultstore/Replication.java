package nearjoin.cluster.resultstore;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.Call;
import nearjoin.cluster.log.Call.Nothing;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Has a file that this voter holds synced on a majority of voters. */
public record Replication(StoreContext context, Waits waits) {
  static final Call<Nothing, Nothing> ARE_YOU_THERE =
      new Call<>(94, ResultStore.PHASE, Nothing.class, Nothing.class);

  /** A hub that has not taken the file after this is asked whether it is there, */
  private static final Duration DOUBT = Duration.ofMillis(500);

  /** and has so long to say so. */
  private static final Duration SILENCE = Duration.ofMillis(1500);

  /**
   * The other voters get a moment more, unless they have failed already, or are hubs that have
   * fallen silent. That keeps their copies inside the run's byte count, and spares them a repair.
   */
  public <Q> void spread(Call<Q, Nothing> hold, Q holding) throws InterruptedException {
    spread(hold, holding, context.timing().briefPatience());
  }

  /** The same, with the time that the other voters get once a majority has the file. */
  public <Q> void spread(Call<Q, Nothing> hold, Q holding, Duration grace)
      throws InterruptedException {
    List<String> voters = context.voters();
    CountDownLatch firstTries = new CountDownLatch(voters.size());
    Set<String> tried = ConcurrentHashMap.newKeySet();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        CompletionService<Nothing> copies = new ExecutorCompletionService<>(threads);
        for (String voter : voters) {
          var _ =
              copies.submit(
                  () ->
                      waits.retryUntilSuccess(
                          voter, () -> ask(voter, hold, holding, tried, firstTries)));
        }
        for (String hub : context.log().read(state -> state.roster().hubs())) {
          if (voters.contains(hub)) {
            var _ = threads.submit(() -> passOverIfSilent(hub, tried, firstTries));
          }
        }
        awaitMajority(copies, voters.size());
        var _ = firstTries.await(grace.toMillis(), TimeUnit.MILLISECONDS);
      } finally {
        threads.shutdownNow();
      }
    }
    voters.forEach(waits::arrived);
  }

  /**
   * Throws once so many voters have failed for good that no majority is left, or one knows that the
   * log will never name the file.
   */
  private static void awaitMajority(CompletionService<Nothing> copies, int voters)
      throws InterruptedException {
    int needed = voters / 2 + 1;
    int spare = voters - needed;
    while (needed > 0) {
      Future<Nothing> copy = copies.take();
      if (copy.state() == Future.State.SUCCESS) {
        needed--;
      } else if (--spare < 0 || isSuperseded(copy)) {
        Parallel.throwIfFailed(copy);
      }
    }
  }

  private static boolean isSuperseded(Future<Nothing> copy) {
    return copy.exceptionNow() instanceof NearjoinException e && e.code() == ErrorCode.SUPERSEDED;
  }

  private Nothing passOverIfSilent(String hub, Set<String> tried, CountDownLatch firstTries)
      throws InterruptedException {
    Thread.sleep(DOUBT);
    Parallel.Asker<Nothing> probe =
        it ->
            ARE_YOU_THERE.ask(
                context.transport(), it, Nothing.NOTHING, context.timing().patience());
    if (!tried.contains(hub)
        && Parallel.askEachUntilQuiet(List.of(hub), SILENCE, probe).answers().isEmpty()
        && tried.add(hub)) {
      firstTries.countDown();
    }
    return Nothing.NOTHING;
  }

  private <Q> Nothing ask(
      String voter, Call<Q, Nothing> hold, Q holding, Set<String> tried, CountDownLatch firstTries)
      throws InterruptedException {
    try {
      return hold.ask(context.transport(), voter, holding, context.timing().patience());
    } finally {
      if (tried.add(voter)) {
        firstTries.countDown();
      }
    }
  }
}
