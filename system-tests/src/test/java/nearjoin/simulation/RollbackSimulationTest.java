package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import nearjoin.faults.Folders;
import nearjoin.faults.RollbackScenario;
import nearjoin.faults.Scenario;
import nearjoin.history.RollbackHistory;
import nearjoin.net.transport.MemoryNetwork.Faults;
import nearjoin.simulation.Mutant.Cut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes {@code -Dwitnessed.seeds}, {@code -Dhub.rollbacks}, {@code -Dfirst.seed} and {@code
 * -Dat.once}.
 */
class RollbackSimulationTest {
  private static final int SEEDS = Integer.getInteger("witnessed.seeds", 8);
  private static final int HUB_SEEDS = Integer.getInteger("hub.rollbacks", 2);
  private static final long FIRST_SEED = Long.getLong("first.seed", 1);
  private static final int AT_ONCE = Integer.getInteger("at.once", 4);
  private static final Duration HUNG = Duration.ofMinutes(5);
  private static final RollbackScenario.Load LOAD =
      new RollbackScenario.Load(
          2, 3, Duration.ofMillis(500), Duration.ofSeconds(3), Simulation.PACE);

  @RegisterExtension final QuietLogs logs = new QuietLogs(SEEDS > 1);

  @Test
  void noAcknowledgedWriteIsLostUnseen(
      @TempDir(factory = InMemoryIfRoomy.class, cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    Map<Long, String> failures = new ConcurrentSkipListMap<>();
    AtomicLong writes = new AtomicLong();
    AtomicLong lost = new AtomicLong();
    try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
      for (long seed : LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS + HUB_SEEDS).toArray()) {
        threads.execute(
            () -> {
              try (SeedLog log = new SeedLog()) {
                try {
                  Path own = folder.resolve("seed-" + seed);
                  RollbackHistory history =
                      ThreadDump.onTimeout(HUNG, () -> play(seed, seed >= FIRST_SEED + SEEDS, own));
                  writes.addAndGet(history.writes());
                  lost.addAndGet(history.lostWrites());
                  Folders.wipe(own);
                } catch (Throwable e) {
                  failures.put(seed, e.toString().lines().findFirst().orElseThrow());
                  new AssertionError("Seed " + seed + " failed:\n" + log, e).printStackTrace();
                }
              }
            });
      }
    }
    System.out.printf("%s acknowledged writes, of which %s were lost and stated%n", writes, lost);
    assertThat(failures).as("seeds that failed, as printed above").isEmpty();
    assertThat(SEEDS < 4 || lost.get() > 0).as("writes were lost").isTrue();
  }

  @Test
  void butWithoutTheWitnessesCheckItIs() throws Exception {
    Cut wait = Cut.everywhere("nearjoin.server.node.office.Acknowledgements.awaitWitnessed");
    Cut reports = Cut.everywhere("nearjoin.cluster.witness.WitnessClient.start");

    assertThat(new Mutant(wait, reports).run(FirstSeeds.class)).contains("LOST_WRITE");
  }

  static final class FirstSeeds implements Callable<String> {
    @Override
    public String call() throws Exception {
      Path folder = Files.createTempDirectory("nearjoin-rollback-");
      try {
        for (long seed = 1; seed <= 4; seed++) {
          play(seed, false, folder.resolve("seed-" + seed));
        }
        return "nothing was found";
      } catch (AssertionError e) {
        return e.getMessage();
      } finally {
        Folders.wipe(folder);
      }
    }
  }

  private static RollbackHistory play(long seed, boolean withHubs, Path folder)
      throws InterruptedException {
    int offices = 4 + (int) (seed % 3);
    int voters = seed % 6 == 5 ? 5 : 3;
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            folder.resolve("nodes"),
            new Scenario.Size(offices, 0, 0, 0).officeNames(),
            voters,
            seed)) {
      cluster.network().setFaults(seed % 4 == 0 ? Simulation.BAD_LINKS : Faults.NONE);
      cluster.useSignatures(1);
      cluster.useDatagrams(seed % 7 != 0);
      Runnable hubLoss = withHubs ? new HubLosses(cluster, seed, _ -> {})::strikeNext : () -> {};
      cluster.startAll();
      RollbackScenario scenario = new RollbackScenario(cluster, folder.resolve("old"), LOAD, seed);
      scenario.inEachRun(hubLoss);
      RollbackHistory history = scenario.play();
      if (!history.violations().isEmpty()) {
        throw new AssertionError(history.violations() + "\n" + scenario.diary());
      }
      return history;
    }
  }
}
