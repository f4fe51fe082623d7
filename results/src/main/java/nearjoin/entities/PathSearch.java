package nearjoin.entities;

import com.carrotsearch.hppc.IntArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One breadth-first search along a batch's pairs and links. */
final class PathSearch {
  private static final int LINK = -1;

  private final Batch batch;
  private final Separations separations;
  private final Map<Integer, ClusterWalk> walks = new HashMap<>();
  private final Map<Integer, List<Integer>> linked = new HashMap<>();

  /** For each rule and name, one more than the number of its cluster in the batch. */
  private final int[][] clusters;

  private final BitSet reached = new BitSet();
  private final IntArrayDeque queue = new IntArrayDeque();

  /** For each name that is reached: from which, and through which cluster or {@link #LINK}. */
  private final int[] previous;

  private final int[] through;

  PathSearch(Batch batch, Separations separations) {
    this.batch = batch;
    this.separations = separations;
    int names = batch.names().size();
    previous = new int[names];
    through = new int[names];
    clusters = new int[batch.sources().ruleCount()][names];
    for (int cluster = 0; cluster < batch.clusters().count(); cluster++) {
      for (int name : batch.clusters().names(cluster)) {
        clusters[batch.sources().ruleOf(batch.homeOf(cluster))][name] = cluster + 1;
      }
    }
    for (int link = 0; link < batch.links().count(); link++) {
      int[] ends = batch.links().names(link);
      if (separations.shows(ends[0], ends[1])) {
        linked.computeIfAbsent(ends[0], _ -> new ArrayList<>()).add(ends[1]);
        linked.computeIfAbsent(ends[1], _ -> new ArrayList<>()).add(ends[0]);
      }
    }
  }

  /** Takes two names that are connected. */
  List<EntityGraph.Step> between(int start, int goal) {
    reached.set(start);
    queue.addLast(start);
    while (!reached.get(goal)) {
      if (queue.isEmpty()) {
        throw new IllegalStateException("No path joins two records of one entity.");
      }
      goOnFrom(queue.removeFirst());
    }
    List<EntityGraph.Step> path = new ArrayList<>();
    for (int name = goal; name != start; name = previous[name]) {
      path.add(
          through[name] == LINK
              ? step(name, "link", "")
              : step(name, "pair", batch.homeOf(through[name]).rule()));
    }
    path.add(step(start, "", ""));
    return path.reversed();
  }

  private void goOnFrom(int name) {
    for (int[] ofRule : clusters) {
      int cluster = ofRule[name] - 1;
      if (cluster >= 0) {
        walks
            .computeIfAbsent(cluster, _ -> new ClusterWalk(batch, separations, cluster))
            .reachFrom(name, reached, partner -> arrive(partner, name, cluster));
      }
    }
    for (int partner : linked.getOrDefault(name, List.of())) {
      if (!reached.get(partner)) {
        reached.set(partner);
        arrive(partner, name, LINK);
      }
    }
  }

  private void arrive(int at, int from, int cluster) {
    previous[at] = from;
    through[at] = cluster;
    queue.addLast(at);
  }

  private EntityGraph.Step step(int name, String via, String rule) {
    RecordName record = batch.sources().name(batch.names(), name);
    return new EntityGraph.Step(record.office(), record.id(), via, rule);
  }
}
