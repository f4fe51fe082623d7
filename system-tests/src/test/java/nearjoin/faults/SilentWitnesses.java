package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import nearjoin.cli.Cli;
import nearjoin.client.Target;
import nearjoin.cluster.log.WitnessChoice;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A voting hub falls silent while offices write, until a spare witnesses in its place. It stays
 * away through a night of faults, in which an operator trusts the voters that ask for it, as the
 * runbook says. It returns with its disks or without. Before the next one goes, and in the end, it
 * must witness again. Each of the two waits takes a minute.
 */
final class SilentWitnesses implements Scenario.Subplot {
  private static final String STAND_IN = "in place of ";
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private final ProcessCluster cluster;
  private final Nemesis nemesis;
  private final Random random;
  private Optional<String> silent = Optional.empty();
  private CompletableFuture<?> operator = CompletableFuture.completedFuture(null);
  private volatile boolean onDuty;

  SilentWitnesses(ProcessCluster cluster, Nemesis nemesis, long seed) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    random = new Random(seed);
  }

  /** Once offices have replaced too many hubs as voters, no hub is suspended. */
  @Override
  public void afternoon(int night, Scenario scenario) throws InterruptedException {
    List<String> voting = cluster.service().voters().stream().filter(cluster::isHub).toList();
    if (night % 4 != 1 || voting.size() <= WitnessChoice.USUALLY_NEEDED) {
      return;
    }
    awaitNoStandIn(scenario);
    String hub = voting.get(random.nextInt(voting.size()));
    assertThat(random.nextBoolean() ? nemesis.stop(hub) : nemesis.destroy(hub)).isTrue();
    silent = Optional.of(hub);
    cluster.api().setKeptAway(silent);
    nemesis.harmNoCopyNextNight();
    scenario.whileWriting("see a stand-in for " + hub, () -> requirePromise(STAND_IN + hub, true));
    nemesis.note("another hub witnesses for " + hub);
    onDuty = true;
    operator = scenario.clients().start(() -> keepTrusting(hub));
  }

  @Override
  public void morning(Scenario scenario) throws InterruptedException {
    if (silent.isPresent()) {
      onDuty = false;
      operator.join();
      nemesis.rebuild(silent.get());
      silent = Optional.empty();
      cluster.api().setKeptAway(silent);
    }
  }

  @Override
  public void afterTheFaults(Scenario scenario) throws InterruptedException {
    assertThat(nemesis.diary()).contains("another hub witnesses for");
    awaitNoStandIn(scenario);
  }

  /** That is sound, since no other voter's disk is harmed that night. */
  private String keepTrusting(String hub) throws InterruptedException {
    while (onDuty) {
      Thread.sleep(BETWEEN_LOOKS);
      try {
        for (JsonNode node : status().required("nodes")) {
          if (node.path("problem").asText().contains("Its disk may be old, there is no leader")) {
            trust(node.required("office").asText());
          }
        }
      } catch (NearjoinException refused) {
        // Another voter may answer.
      }
    }
    return hub;
  }

  private void trust(String voter) {
    Cli.Outcome outcome =
        Cli.run("voter", "trust", voter, "--yes", "--patience=5s", "--cluster", cluster.folder());
    nemesis.note("trusting " + voter + " exits " + outcome.exitCode());
  }

  private JsonNode status() throws InterruptedException {
    return cluster.api().nextVoter().get(Target.of("status"));
  }

  private void awaitNoStandIn(Scenario scenario) throws InterruptedException {
    scenario.whileWriting("see every witness in its place", () -> requirePromise(STAND_IN, false));
  }

  private void requirePromise(String words, boolean wanted) throws InterruptedException {
    Thread.sleep(BETWEEN_LOOKS);
    String promise = status().requiredAt("/witnesses/promise").asText();
    if (promise.contains(words) != wanted) {
      throw new NearjoinException(ErrorCode.NOT_READY, "The status says: " + promise);
    }
  }
}
