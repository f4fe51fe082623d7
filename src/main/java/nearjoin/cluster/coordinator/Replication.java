package nearjoin.cluster.coordinator;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import nearjoin.cluster.log.Call.Nothing;

/** Has a file that the leader holds synced on a majority of voters. */
record Replication(VoterContext seat, ProgressBoard board) {

  /**
   * The other voters get a moment more, unless they have failed already. That keeps their copies
   * inside the run's byte count, and spares them a repair.
   */
  void spread(ResultStore.Holding holding) throws InterruptedException {
    List<String> voters = seat.voters();
    CountDownLatch majority = new CountDownLatch(voters.size() / 2 + 1);
    CountDownLatch firstTries = new CountDownLatch(voters.size());
    Set<String> tried = ConcurrentHashMap.newKeySet();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (String voter : voters) {
          var _ =
              threads.submit(
                  () -> {
                    board.insist(voter, () -> ask(voter, holding, tried, firstTries));
                    majority.countDown();
                    return null;
                  });
        }
        majority.await();
        var _ = firstTries.await(seat.timing().briefPatience().toMillis(), TimeUnit.MILLISECONDS);
      } finally {
        threads.shutdownNow();
      }
    }
    voters.forEach(board::arrived);
  }

  private Nothing ask(
      String voter, ResultStore.Holding holding, Set<String> tried, CountDownLatch firstTries)
      throws InterruptedException {
    try {
      return ResultStore.HOLD.ask(seat.transport(), voter, holding, seat.timing().patience());
    } finally {
      if (tried.add(voter)) {
        firstTries.countDown();
      }
    }
  }
}
