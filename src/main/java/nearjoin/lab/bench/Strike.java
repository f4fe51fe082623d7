package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import nearjoin.lab.bench.BenchPlan.Faults;
import nearjoin.lab.bench.BenchPlan.Role;

/**
 * Kills the leader, an owner or both in mid-run, kills or pauses others up to a share of the nodes,
 * and brings them all back.
 */
final class Strike implements Disturbance {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

  private final TestCluster cluster;
  private final Faults faults;
  private final Random random;

  Strike(TestCluster cluster, Faults faults, long seed) {
    this.cluster = cluster;
    this.faults = faults;
    this.random = new Random(seed);
  }

  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    for (Duration wait = faults.after(); !run.endsWithin(wait); wait = LOOK_AGAIN) {
      JsonNode status = cluster.status();
      List<String> owners = withRole(status, "owner");
      List<String> leaders = withRole(status, "leader");
      if (status.hasNonNull("progress") && !owners.isEmpty() && !leaders.isEmpty()) {
        return strike(run, leaders.getFirst(), owners);
      }
    }
    return "No node was struck: the run ended first.";
  }

  private String strike(RunWatch run, String leader, List<String> owners)
      throws IOException, InterruptedException {
    String owner = owners.stream().filter(o -> !o.equals(leader)).findFirst().orElse(leader);
    Map<String, ProcessHandle> nodes = cluster.processes();
    Map<Role, String> aimedAt = new EnumMap<>(Map.of(Role.LEADER, leader, Role.OWNER, owner));
    aimedAt.keySet().retainAll(faults.killed());
    Set<String> killed = new LinkedHashSet<>(aimedAt.values());
    List<String> others = new ArrayList<>(nodes.keySet());
    others.removeAll(killed);
    Collections.shuffle(others, random);
    int more = Math.max(0, (int) Math.round(faults.share() * nodes.size()) - killed.size());
    killed.addAll(others.subList(0, more / 2));
    List<ProcessHandle> paused = others.subList(more / 2, more).stream().map(nodes::get).toList();
    String story =
        "After %d s, in phase '%s', killed %d nodes (%s) and paused %d, for %d s."
            .formatted(
                Math.round(run.seconds()),
                run.phase(),
                killed.size(),
                describe(aimedAt, owners),
                paused.size(),
                faults.downtime().toSeconds());
    killed.forEach(office -> Objects.requireNonNull(nodes.get(office)).destroyForcibly());
    pauseForDowntime(paused);
    cluster.restartDeadNodes();
    return story;
  }

  private static String describe(Map<Role, String> aimedAt, List<String> owners) {
    List<String> names = new ArrayList<>();
    String leader = aimedAt.get(Role.LEADER);
    if (leader != null) {
      names.add((owners.contains(leader) ? "leader and owner " : "leader ") + leader);
    }
    if (aimedAt.containsKey(Role.OWNER)) {
      names.add("owner " + aimedAt.get(Role.OWNER));
    }
    return String.join(", ", names);
  }

  private void pauseForDowntime(List<ProcessHandle> nodes)
      throws IOException, InterruptedException {
    for (ProcessHandle node : nodes) {
      Signals.pause(node);
    }
    Thread.sleep(faults.downtime());
    for (ProcessHandle node : nodes) {
      Signals.resume(node);
    }
  }

  static List<String> withRole(JsonNode status, String role) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("roles").valueStream().anyMatch(r -> r.asText().equals(role)))
        .map(node -> node.path("office").asText())
        .toList();
  }
}
