package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.history.FeatureUsers;
import nearjoin.history.History;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.node.context.JoinFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short by default. It takes the system properties of {@link ProcessFaultsTest}. */
class FeatureFaultsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final Scenario.Size SIZE =
      new Scenario.Size(
          Integer.getInteger("offices", 3),
          Integer.getInteger("nights", 2),
          Integer.getInteger("records", 600),
          Integer.getInteger("cluster.members", 40));
  private static final boolean RULES = Boolean.getBoolean("rules");
  private static final int HUBS = Integer.getInteger("hubs", 4);
  private static final int CELLS = Integer.getInteger("cells", 2);
  private static final int SLICES = Integer.getInteger("slices", 1);
  private static final int FAULTS_A_ROUND = Integer.getInteger("faults", 2);
  private static final Duration LONGEST_GAP = Duration.ofMillis(Long.getLong("gap.ms", 1_000));
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(200);

  @Test
  void everyFeatureKeepsItsPromisesOnHubs(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    LocalPlan plan =
        LocalPlan.of(SIZE.officeNames())
            .timeouts(ProcessFaultsTest.TIMEOUTS)
            .javaOptions(
                List.of(
                    "-XX:TieredStopAtLevel=1",
                    "-D" + JoinFactory.LEAST_CELLS + "=" + CELLS,
                    "-D" + JoinFactory.LEAST_SLICES + "=" + SLICES,
                    PackagedClasses.javaOption(folder.resolve("jars"))));
    Path nodes = folder.resolve("cluster");
    try (Receiver receiver = new Receiver();
        ProcessCluster cluster = new ProcessCluster(nodes, plan, HUBS)) {
      cluster.startAll();
      Nemesis nemesis = new Nemesis(cluster, folder.resolve("old"), System.out::println);
      Scenario scenario =
          new Scenario(cluster, nemesis, SIZE, ProcessFaultsTest.TIMING, SEED)
              .reviewed(SEED)
              .checked(new HttpChecks(cluster.api()), BETWEEN_CHECKS, SEED)
              .with(new HubFires(cluster, nemesis, SEED));
      LossyLoads loads = new LossyLoads(nodes, folder.resolve("load"), nemesis, SEED);
      FeatureUsers users =
          new FeatureUsers(
              scenario.clients(), scenario.history(), cluster.api(), loads, receiver, SEED);
      try (TimedStriker striker =
          new TimedStriker(cluster, nemesis, FAULTS_A_ROUND, LONGEST_GAP, SEED)) {
        History history = (RULES ? scenario.ruled(SEED) : scenario).usedBy(users).play(striker);
        System.out.printf(
            "%s; %s; %d lost answers%n", history, users.counts(), loads.lostAnswers());
        assertThat(users.counts()).doesNotContainValue(0);
        assertThat(history.counts().get("checks")).isPositive();
        assertThat(loads.lostAnswers()).isPositive();
      }
    }
  }
}
