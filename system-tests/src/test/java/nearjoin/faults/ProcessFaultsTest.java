package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import nearjoin.config.Protocol;
import nearjoin.config.Timing;
import nearjoin.history.Clients;
import nearjoin.history.History;
import nearjoin.history.RollbackHistory;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.node.context.JoinFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short by default. The system properties below make it long; see docs/internals/testing.md. */
class ProcessFaultsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final Scenario.Size SIZE =
      new Scenario.Size(
          Integer.getInteger("offices", 4),
          Integer.getInteger("nights", 2),
          Integer.getInteger("records", 2_000),
          Integer.getInteger("cluster.members", 100));
  private static final Protocol PROTOCOL =
      Protocol.valueOf(System.getProperty("protocol", "signatures").toUpperCase(Locale.ROOT));
  private static final boolean REVIEWED = Boolean.getBoolean("reviewed");
  private static final boolean RULES = Boolean.getBoolean("rules");
  private static final int HUBS = Integer.getInteger("hubs", 0);
  private static final int CELLS = Integer.getInteger("cells", 1);
  private static final int FAULTS_A_ROUND = Integer.getInteger("faults", 5);
  private static final Duration LONGEST_GAP = Duration.ofMillis(Long.getLong("gap.ms", 1_000));

  static final Timing TIMEOUTS = new Timing(2_000, 1_000);
  static final Scenario.Timing TIMING =
      new Scenario.Timing(
          Duration.ofSeconds(4),
          Duration.ofSeconds(5),
          new Clients.Pace(50, Duration.ofMillis(100), Duration.ofMinutes(5)));

  /** With {@code -Dclerks}, the writers at each office. They rest 10 ms between two writes. */
  @Test
  void noWriteIsLostUnseenWhenDisksGoBack(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    LocalPlan plan =
        LocalPlan.of(SIZE.officeNames())
            .timeouts(TIMEOUTS)
            .javaOptions(
                List.of(
                    "-XX:TieredStopAtLevel=1", PackagedClasses.javaOption(folder.resolve("jars"))));
    RollbackScenario.Load load =
        new RollbackScenario.Load(
            Integer.getInteger("days", 1),
            Integer.getInteger("clerks", 2),
            Duration.ofSeconds(3),
            Duration.ofSeconds(10),
            new Clients.Pace(1, Duration.ofMillis(10), Duration.ofMinutes(5)));
    try (ProcessCluster cluster = new ProcessCluster(folder.resolve("cluster"), plan)) {
      cluster.startAll();
      RollbackScenario scenario = new RollbackScenario(cluster, folder.resolve("old"), load, SEED);
      RollbackHistory history = scenario.play();
      System.out.printf(
          "%s%n%d acknowledged writes, of which %d were lost%n",
          scenario.diary(), history.writes(), history.lostWrites());
      assertThat(history.violations()).isEmpty();
    }
  }

  @Test
  void everyPromiseHoldsForRealProcesses(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    LocalPlan plan =
        LocalPlan.of(SIZE.officeNames())
            .protocol(PROTOCOL)
            .timeouts(TIMEOUTS)
            .javaOptions(
                List.of(
                    "-XX:TieredStopAtLevel=1",
                    "-D" + JoinFactory.LEAST_CELLS + "=" + CELLS,
                    PackagedClasses.javaOption(folder.resolve("jars"))));
    try (ProcessCluster cluster = new ProcessCluster(folder.resolve("cluster"), plan, HUBS)) {
      cluster.startAll();
      Nemesis nemesis = new Nemesis(cluster, folder.resolve("old"), System.out::println);
      try (TimedStriker striker =
          new TimedStriker(cluster, nemesis, FAULTS_A_ROUND, LONGEST_GAP, SEED)) {
        Scenario scenario = new Scenario(cluster, nemesis, SIZE, TIMING, SEED);
        if (RULES) {
          scenario = scenario.ruled(SEED);
        }
        History history = (REVIEWED ? scenario.reviewed(SEED) : scenario).play(striker);
        System.out.println(history);
        assertThat(nemesis.diary()).as("the faults").contains(" is back");
        if (PROTOCOL == Protocol.SIGNATURES) {
          assertThat(cluster.mostCells()).isGreaterThanOrEqualTo(CELLS);
        }
      }
    }
  }
}
