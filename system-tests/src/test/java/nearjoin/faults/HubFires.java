package nearjoin.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Destroys a hub with its disks, and later starts an empty one under its name. On every other night
 * that is one which does not vote, beside the night's other faults. In the end it is an owner,
 * voter or not, whose standbys must then answer checks and spare the offices a resend.
 */
final class HubFires implements Scenario.Subplot {
  /** A run puts off what would take it past the tenth, but sends at least a quarter of a copy. */
  private static final int MOST_RUNS_FOR_COPIES = 4;

  private final ProcessCluster cluster;
  private final Nemesis nemesis;
  private final Random random;
  private Optional<String> destroyed = Optional.empty();
  private int runsForCopies;

  HubFires(ProcessCluster cluster, Nemesis nemesis, long seed) {
    this.cluster = cluster;
    this.nemesis = nemesis;
    random = new Random(seed);
  }

  /**
   * Not the first hub, which is a witness: the night's other faults may take its fellows' disks.
   */
  @Override
  public void evening(int night, Scenario scenario) throws InterruptedException {
    List<String> spare =
        cluster.offices().stream()
            .filter(cluster::isHub)
            .skip(1)
            .filter(hub -> !cluster.service().voters().contains(hub))
            .toList();
    if (night % 2 == 1 && !spare.isEmpty()) {
      destroyOneOf(spare, scenario);
    }
  }

  @Override
  public void morning(Scenario scenario) throws InterruptedException {
    if (destroyed.isPresent()) {
      nemesis.rebuild(destroyed.get());
      destroyed = Optional.empty();
    }
  }

  @Override
  public void afterTheFaults(Scenario scenario) throws InterruptedException {
    // Only a run chooses standbys, and only among the hubs that are up.
    scenario.order("see all nodes up", () -> require(node -> node.path("up").asBoolean()));
    var _ = scenario.calmRun();
    List<String> owners =
        scenario.clients().insist("see every cell copied", () -> ownersOfCopiedCells(scenario));
    destroyOneOf(owners, scenario);
    scenario.requireWholeChecks();
    Target run = Target.of("runs", scenario.calmRun().run());
    JsonNode notes =
        scenario
            .clients()
            .insist("read the run", () -> cluster.api().nextVoter().get(run))
            .required("notes");
    assertThat(notes.propertyStream().map(Map.Entry::getKey))
        .as("the notes %s of a run that had a standby for each cell", notes)
        .doesNotContain("signatures_resent", "offices_afresh");
    morning(scenario);
  }

  private List<String> ownersOfCopiedCells(Scenario scenario) throws InterruptedException {
    if (runsForCopies < MOST_RUNS_FOR_COPIES
        && require(_ -> true).toString().contains("past a tenth of the data")) {
      runsForCopies++;
      var _ = scenario.calmRun();
    }
    return require(
            node ->
                node.path("up").asBoolean()
                    && !node.path("warnings").toString().contains("no current copy"))
        .stream()
        .filter(
            node -> node.path("roles").valueStream().anyMatch(it -> it.asText().equals("owner")))
        .map(node -> node.path("office").asText())
        .filter(cluster::isHub)
        .toList();
  }

  /** The nodes in {@code status}, or a refusal if one of them is not as wanted. */
  private List<JsonNode> require(Predicate<JsonNode> wanted) throws InterruptedException {
    JsonNode nodes = cluster.api().nextVoter().get(Target.of("status")).required("nodes");
    for (JsonNode node : nodes) {
      if (!wanted.test(node)) {
        throw new NearjoinException(ErrorCode.NOT_READY, "The status has " + node);
      }
    }
    return nodes.valueStream().toList();
  }

  private void destroyOneOf(List<String> hubs, Scenario scenario) throws InterruptedException {
    assertThat(hubs).as("the hubs to destroy").isNotEmpty();
    String hub = hubs.get(random.nextInt(hubs.size()));
    scenario.order(
        "destroy " + hub,
        () -> {
          if (!nemesis.destroy(hub)) {
            throw new NearjoinException(ErrorCode.NOT_READY, "It suffers another fault.");
          }
        });
    destroyed = Optional.of(hub);
  }
}
