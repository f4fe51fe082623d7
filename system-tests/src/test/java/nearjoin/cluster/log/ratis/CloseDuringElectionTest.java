package nearjoin.cluster.log.ratis;

import static nearjoin.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ratis's close does not wait for a candidate that has won, which then leads a closed log. */
class CloseDuringElectionTest extends RealVoters {
  private static final String VOTER = "closing-voter";
  private static final int TRIALS = Integer.getInteger("trials", 20);
  private static final int LONGEST_DELAY_NANOS = 2_000_000;

  private final Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
  private final List<Throwable> uncaught = new CopyOnWriteArrayList<>();

  @AfterEach
  void restoreHandler() {
    Thread.setDefaultUncaughtExceptionHandler(usual);
  }

  @Test
  void aLogThatClosesAsItIsElectedLeavesNoLeaderBehind() throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (thread.getName().startsWith(VOTER + "@")) {
            uncaught.add(failure);
          }
        });
    found(List.of(VOTER));
    Random random = new Random(1);
    for (int trial = 0; trial < TRIALS; trial++) {
      stop(VOTER);
      start(VOTER, VOTER);
      while (!hasThread("LeaderElection") && !logs.get(VOTER).leads()) {
        Thread.onSpinWait();
      }
      LockSupport.parkNanos(random.nextInt(LONGEST_DELAY_NANOS));
    }
    stop(VOTER);

    await("no leader or follower runs", () -> !hasThread("State"));
    assertThat(uncaught).isEmpty();
  }

  private static boolean hasThread(String kind) {
    return Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .anyMatch(name -> name.startsWith(VOTER + "@") && name.contains(kind));
  }
}
