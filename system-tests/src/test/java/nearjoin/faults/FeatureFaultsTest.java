package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.history.FeatureUsers;
import nearjoin.history.History;
import nearjoin.lab.local.LocalPlan;
import nearjoin.server.node.context.JoinFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adds the users of these features to the recorded history of real processes. {@code
 * FeatureCheckersTest} plants faults in such a history.
 *
 * <ul>
 *   <li>Hubs: Runs complete without a destroyed hub, and after it returns empty. Once the faults
 *       are over, losing an owner costs no resend, and checks stay whole.
 *   <li>Entities: An export is of the latest run, has just the groups that its pairs and links tie
 *       together, and is the same at every voter. An unchanged entity keeps its id, and no id
 *       returns.
 *   <li>The feed: Read in pages from any voters, it turns each export into the next.
 *   <li>Links: An acknowledged link or withdrawal is in every later list and run, until an erasure.
 *   <li>Checks and search: An answer equals brute force as of the run that it names, but for what
 *       it says it lacks.
 *   <li>The webhook: Each run's end is accepted at least once, signed, under one id of its own, and
 *       with the right count of pairs.
 *   <li>{@code load}: While answers are lost and the office is killed, each change is saved once
 *       and counted.
 * </ul>
 *
 * <p>Only the second test judges pairs distinct, restores backups, follows a table and limits an
 * auditor. A link to a record without a pair must count only in the last run, when no office is
 * silent.
 *
 * <p>Short by default. It takes the system properties of {@link ProcessFaultsTest}, {@code -Dflaps}
 * for {@link HubFlaps}, and {@code -Dsilences} for {@link SilentWitnesses}.
 */
class FeatureFaultsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final Scenario.Size SIZE =
      new Scenario.Size(
          Integer.getInteger("offices", 3),
          Integer.getInteger("nights", 2),
          Integer.getInteger("records", 600),
          Integer.getInteger("cluster.members", 40));
  private static final boolean RULES = Boolean.getBoolean("rules");
  private static final boolean FLAPS = Boolean.getBoolean("flaps");
  private static final boolean SILENCES = Boolean.getBoolean("silences");
  private static final int HUBS = Integer.getInteger("hubs", 4);
  private static final int CELLS = Integer.getInteger("cells", 2);
  private static final int SLICES = Integer.getInteger("slices", 1);
  private static final int FAULTS_A_ROUND = Integer.getInteger("faults", 2);
  private static final Duration LONGEST_GAP = Duration.ofMillis(Long.getLong("gap.ms", 1_000));
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(200);

  @Test
  void everyFeatureKeepsItsPromisesOnHubs(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    try (Receiver receiver = new Receiver();
        ProcessCluster cluster =
            new ProcessCluster(folder.resolve("cluster"), plan(folder), HUBS)) {
      Stage stage = Stage.start(cluster, folder, receiver, List.of(".jsonl"));
      stage.play();
    }
  }

  @Test
  void andThroughRestoresWithTablesDistinctVerdictsAndALimitedAuditor(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder,
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path database)
      throws Exception {
    try (Receiver receiver = new Receiver();
        ProcessCluster cluster =
            new ProcessCluster(folder.resolve("cluster"), plan(folder), HUBS)) {
      Stage stage = Stage.start(cluster, folder, receiver, List.of(".xlsx", ".parquet"));
      Nemesis nemesis = stage.nemesis();
      try (var table =
          new FollowedTable(
              database, cluster.folder(), SIZE.officeNames().getLast(), nemesis, SEED)) {
        FeatureUsers users = stage.users().withAuditorsAnd(table);
        stage.play(new Restores(cluster, nemesis, users, folder, SEED));
      }
      assertThat(nemesis.diary()).contains(" is restored from ", "restore the voters");
    }
  }

  private static LocalPlan plan(Path folder) throws IOException {
    return LocalPlan.of(SIZE.officeNames())
        .timeouts(ProcessFaultsTest.TIMEOUTS)
        .javaOptions(
            List.of(
                "-XX:TieredStopAtLevel=1",
                "-D" + JoinFactory.LEAST_CELLS + "=" + CELLS,
                "-D" + JoinFactory.LEAST_SLICES + "=" + SLICES,
                PackagedClasses.javaOption(folder.resolve("jars"))));
  }

  /** A running cluster, and its users before their first night. */
  private record Stage(
      ProcessCluster cluster,
      Nemesis nemesis,
      Scenario scenario,
      LossyLoads loads,
      FeatureUsers users) {
    static Stage start(
        ProcessCluster cluster, Path folder, Receiver receiver, List<String> fileEndings)
        throws IOException, InterruptedException {
      cluster.startAll();
      Nemesis nemesis = new Nemesis(cluster, folder.resolve("old"), System.out::println);
      Scenario scenario = new Scenario(cluster, nemesis, SIZE, ProcessFaultsTest.TIMING, SEED);
      LossyLoads loads =
          new LossyLoads(cluster.folder(), folder.resolve("load"), fileEndings, nemesis, SEED);
      FeatureUsers users =
          new FeatureUsers(
              scenario.clients(), scenario.history(), cluster.api(), loads, receiver, SEED);
      return new Stage(cluster, nemesis, scenario, loads, users);
    }

    void play(Scenario.Subplot... more) throws InterruptedException {
      List<Scenario.Subplot> subplots = new ArrayList<>();
      if (FLAPS) {
        subplots.add(new HubFlaps(cluster, nemesis, SEED));
      }
      // Together they could take two of an office's three witnesses, and no run would complete.
      subplots.add(
          SILENCES
              ? new SilentWitnesses(cluster, nemesis, SEED)
              : new HubFires(cluster, nemesis, SEED));
      subplots.addAll(List.of(more));
      try (TimedStriker striker =
          new TimedStriker(cluster, nemesis, FAULTS_A_ROUND, LONGEST_GAP, SEED)) {
        History history =
            (RULES ? scenario.ruled(SEED) : scenario)
                .reviewed(SEED)
                .checked(new HttpChecks(cluster.api()), BETWEEN_CHECKS, SEED)
                .with(subplots.toArray(Scenario.Subplot[]::new))
                .usedBy(users)
                .play(striker);
        System.out.printf(
            "%s; %s; %d lost answers%n", history, users.counts(), loads.lostAnswers());
        assertThat(users.counts()).doesNotContainValue(0);
        assertThat(history.counts().get("checks")).isPositive();
        assertThat(loads.lostAnswers()).isPositive();
      }
    }
  }
}
