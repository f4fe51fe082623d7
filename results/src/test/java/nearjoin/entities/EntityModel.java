package nearjoin.entities;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.results.query.Result;

/**
 * What the manual says of entities, on sets of names such as {@code a/7}. It shares no logic with
 * the product, and works everything out anew each night.
 */
public final class EntityModel {
  private Map<String, Set<String>> entities = new HashMap<>();
  private final Map<String, String> mergedInto = new HashMap<>();

  /** Oldest first. */
  private final List<String> issued = new ArrayList<>();

  /** The pairs and links that count, and the pairs that were judged distinct. */
  public record Graph(Set<Set<String>> edges, Set<Set<String>> distinct) {
    /** Takes, for each rule, the verdicts by their records. */
    public static Graph of(
        Result result,
        Function<String, Map<Set<String>, String>> verdicts,
        Set<Set<String>> links) {
      Graph graph = new Graph(new HashSet<>(), new HashSet<>());
      for (String rule : result.rules()) {
        Set<Set<String>> pairs = pairsOf(result.ofRule(rule));
        graph.edges.addAll(pairs);
        Map<Set<String>, String> said = verdicts.apply(rule);
        for (Set<String> cluster : groups(pairs)) {
          List<Set<String>> parts = distinctParts(cluster, said);
          pairs.stream()
              .filter(cluster::containsAll)
              .filter(
                  it ->
                      said.containsKey(it)
                          ? said.get(it).equals("DISTINCT")
                          : parts.stream().anyMatch(part -> part.containsAll(it)))
              .forEach(graph.distinct::add);
        }
      }
      graph.edges.removeAll(graph.distinct);
      graph.edges.addAll(links);
      return graph;
    }

    /** As an auditor sees it who is limited to the office. */
    public Graph seenFrom(String office) {
      UnaryOperator<Set<Set<String>>> seen =
          all ->
              all.stream()
                  .filter(it -> it.stream().anyMatch(name -> name.startsWith(office + "/")))
                  .collect(Collectors.toSet());
      return new Graph(seen.apply(edges), seen.apply(distinct));
    }

    /** Those of some records that are judged distinct, and connected all the same. */
    public Set<Set<String>> conflictsAmong(Set<String> records) {
      return distinct.stream()
          .filter(records::containsAll)
          .filter(it -> distance(List.copyOf(it)) > 0)
          .collect(Collectors.toSet());
    }

    public void checkConflicts(Set<String> records, List<EntityGraph.Conflict> shown, int most) {
      Set<Set<String>> all = conflictsAmong(records);
      assertThat(shown).hasSize(Math.min(most, all.size()));
      for (EntityGraph.Conflict conflict : shown) {
        List<String> path =
            conflict.path().stream().map(it -> it.office() + "/" + it.id()).toList();
        List<String> ends = List.of(name(conflict.a()), name(conflict.b()));
        assertThat(all.remove(Set.copyOf(ends))).isTrue();
        assertThat(path)
            .startsWith(ends.getFirst())
            .endsWith(ends.getLast())
            .hasSize(distance(ends) + 1);
        IntStream.range(1, path.size())
            .forEach(
                at -> assertThat(edges.contains(Set.of(path.get(at - 1), path.get(at)))).isTrue());
      }
    }

    /** It is 0 if they are not connected. */
    private int distance(List<String> ends) {
      Set<String> reached = new HashSet<>(Set.of(ends.getFirst()));
      for (int steps = 1; ; steps++) {
        if (!reached.addAll(
            edges.stream()
                .filter(it -> !Collections.disjoint(reached, it))
                .flatMap(Set::stream)
                .toList())) {
          return 0;
        } else if (reached.contains(ends.getLast())) {
          return steps;
        }
      }
    }
  }

  /** A cluster, or what it was before it grew, unless a verdict on more of it decides. */
  static List<Set<String>> distinctParts(Set<String> cluster, Map<Set<String>, String> said) {
    List<Set<String>> decided =
        said.keySet().stream()
            .filter(
                it -> it.size() > 2 && cluster.containsAll(it) && !said.get(it).equals("UNSURE"))
            .toList();
    return decided.stream()
        .filter(
            it ->
                said.get(it).equals("DISTINCT")
                    && decided.stream().filter(other -> other.containsAll(it)).count() == 1)
        .toList();
  }

  public static String name(RecordName record) {
    return record.office() + "/" + record.id();
  }

  public static String name(Result result, int record) {
    return result.records().office(record) + "/" + result.records().id(record);
  }

  public static RecordName record(String name) {
    return new RecordName(name.split("/", 2)[0], name.split("/", 2)[1]);
  }

  public static Set<String> names(List<RecordName> records) {
    return records.stream().map(EntityModel::name).collect(Collectors.toCollection(TreeSet::new));
  }

  public static Set<Set<String>> pairsOf(Result result) {
    Set<Set<String>> pairs = new LinkedHashSet<>();
    result.forEachPair(
        (a, b, _, _) -> pairs.add(new TreeSet<>(List.of(name(result, a), name(result, b)))));
    return pairs;
  }

  public static Set<Set<String>> groups(Set<Set<String>> edges) {
    Map<String, Set<String>> groups = new TreeMap<>();
    for (Set<String> edge : edges) {
      if (groups.getOrDefault(edge.iterator().next(), Set.of()).containsAll(edge)) {
        continue;
      }
      Set<String> group = new TreeSet<>(edge);
      edge.forEach(it -> group.addAll(groups.getOrDefault(it, Set.of())));
      group.forEach(it -> groups.put(it, group));
    }
    return new LinkedHashSet<>(groups.values());
  }

  /** Does to a reader's copy what the manual tells a reader to do. */
  public static void replay(EntityChange change, Map<String, Set<String>> copy) {
    String id = change.entity().toString();
    Set<String> records = names(change.records());
    switch (change.kind()) {
      case CREATED -> assertThat(copy.put(id, records)).isNull();
      case JOINED -> copy.computeIfAbsent(id, _ -> new TreeSet<>()).addAll(records);
      case LEFT, SPLIT -> records.forEach(it -> assertThat(copy.get(id).remove(it)).isTrue());
      case MERGED, ENDED -> copy.remove(id);
    }
    if (change.into() != null) {
      copy.computeIfAbsent(change.into().toString(), _ -> new TreeSet<>()).addAll(records);
    }
    if (change.remaining() != null) {
      copy.get(id).retainAll(names(change.remaining()));
    }
  }

  public static Map<String, Set<String>> copyOf(Map<String, Set<String>> entities) {
    Map<String, Set<String>> copy = new HashMap<>();
    entities.forEach((id, records) -> copy.put(id, new TreeSet<>(records)));
    return copy;
  }

  public EntityModel copy() {
    EntityModel copy = new EntityModel();
    copy.entities = copyOf(entities);
    copy.mergedInto.putAll(mergedInto);
    copy.issued.addAll(issued);
    return copy;
  }

  public Map<String, Set<String>> entities() {
    return entities;
  }

  public List<String> issued() {
    return issued;
  }

  public String resolve(String id) {
    return mergedInto.containsKey(id) ? resolve(mergedInto.get(id)) : id;
  }

  public void erase(String name) {
    entities.values().forEach(it -> it.remove(name));
    entities.values().removeIf(Set::isEmpty);
  }

  /**
   * Holds a run's entities to the rules. Which new id a new entity gets is the product's choice.
   */
  public void advance(Graph graph, Map<String, Set<String>> found) {
    Set<Set<String>> groups = groups(graph.edges);
    assertThat(found.values()).containsExactlyInAnyOrderElementsOf(groups);
    Map<Set<String>, String> inherited = new HashMap<>();
    for (String id : issued.stream().filter(entities::containsKey).toList()) {
      Set<String> before = entities.get(id);
      ToLongFunction<Set<String>> share = group -> before.stream().filter(group::contains).count();
      before.stream()
          .sorted()
          .flatMap(name -> groups.stream().filter(it -> it.contains(name)))
          .reduce(
              (first, later) -> share.applyAsLong(later) > share.applyAsLong(first) ? later : first)
          .map(heir -> inherited.putIfAbsent(heir, id))
          .ifPresent(older -> mergedInto.put(id, older));
    }
    inherited.forEach((group, id) -> assertThat(found.get(id)).as(id).isEqualTo(group));
    List<String> fresh =
        found.keySet().stream()
            .filter(id -> !inherited.containsKey(found.get(id)))
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .toList();
    assertThat(Collections.disjoint(new HashSet<>(issued), fresh)).as("ids are used once").isTrue();
    issued.addAll(fresh);
    entities = copyOf(found);
  }
}
