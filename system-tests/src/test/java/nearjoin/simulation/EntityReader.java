package nearjoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import nearjoin.cluster.entities.EntityStore;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.entities.EntityChange;
import nearjoin.entities.EntityModel;
import nearjoin.entities.EntitySet;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Feed;
import nearjoin.entities.Serial;
import nearjoin.faults.Scenario;
import nearjoin.server.node.Node;
import nearjoin.server.node.voter.PinnedResult;

/**
 * Each morning, holds every voter's entities to the run's pairs, and to a copy that follows the
 * feed. The simulation's auditors judge nothing distinct.
 */
final class EntityReader implements Scenario.Subplot {
  private static final RetryPolicy RETRIES =
      new RetryPolicy(Duration.ofMillis(20), Duration.ofMillis(200));

  private final SimulatedCluster cluster;
  private Map<String, Set<String>> copy;
  private Serial cursor;

  /** The changes are those after the reader's cursor. */
  private record Reading(
      PinnedResult run,
      EntityTable table,
      Map<String, Set<String>> entities,
      Set<Set<String>> groups,
      List<EntityChange> changes) {}

  EntityReader(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void morning(Scenario scenario) throws InterruptedException {
    for (String voter : cluster.direct().voters()) {
      RETRIES
          .within(Simulation.PACE.patience(), () -> cluster.direct().find(voter, this::read))
          .ifPresent(this::check);
    }
  }

  private Reading read(Node voter) throws InterruptedException {
    PinnedResult run = voter.openResult(OptionalLong.empty());
    EntityStore store = voter.control().entities();
    EntityTable table =
        store
            .ofRun(run.report().run())
            .orElseThrow(
                () -> new AssertionError("A run has no entities: " + run.report().facts().notes()));
    Map<String, Set<String>> entities = new HashMap<>();
    new EntitySet(table)
        .from(0)
        .forEachRemaining(it -> entities.put(it.id().toString(), EntityModel.names(it.records())));
    Feed feed = new Feed(table, it -> store.file(table, it), _ -> true);
    return new Reading(
        run,
        table,
        entities,
        EntityModel.groups(EntityModel.pairsOf(run.result())),
        cursor == null ? List.of() : feed.after(cursor, Integer.MAX_VALUE).items());
  }

  private void check(Reading reading) {
    // What follows from an erasure is told by the next run.
    if (!reading.run.renumbered() && reading.table.manifest().stale().isEmpty()) {
      copy = copy == null ? EntityModel.copyOf(reading.entities) : copy;
      reading.changes.forEach(it -> EntityModel.replay(it, copy));
      cursor = reading.table.cursor();
      assertThat(reading.entities.values()).containsExactlyInAnyOrderElementsOf(reading.groups);
      assertThat(copy).as("the replayed feed").isEqualTo(reading.entities);
    }
  }
}
