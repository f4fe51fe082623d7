package nearjoin.entities;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One entity's pairs and links, less those that its reader may not see. Not thread-safe. */
public final class EntityGraph {
  private final Batch batch;
  private final Separations separations;
  private final Components groups;
  private final int[] members;
  private final BitSet isMember = new BitSet();

  /**
   * A record on a path, and how it is tied to the one before.
   *
   * @param via {@code pair} or {@code link}. The first record has none
   * @param rule that of a pair, in a run with rules
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  public record Step(String office, String id, String via, String rule) {}

  /** Two records that were judged distinct, and a shortest path from the first to the second. */
  public record Conflict(RecordName a, RecordName b, List<Step> path) {}

  /** Takes a complete batch, whose first former entity is this one. */
  EntityGraph(Batch batch, IntPredicate sees) {
    this.batch = batch;
    separations = new Separations(batch, sees);
    groups = Components.of(batch, separations, List.of());
    members =
        Arrays.stream(batch.formers().names(0))
            .filter(name -> batch.names().storedId(name).length > 0)
            .filter(name -> sees.test(name) || !groups.isAlone(name))
            .toArray();
    Arrays.stream(members).forEach(isMember::set);
  }

  /** By name: those of the reader's offices, and their partners. */
  public List<RecordName> records() {
    return Arrays.stream(members).mapToObj(this::name).toList();
  }

  /** For each cluster that has a record of the reader's here, the result's number for one such. */
  public int[] recordOfEachCluster() {
    return IntStream.range(0, batch.clusters().count())
        .flatMap(
            cluster ->
                Arrays.stream(batch.clusters().names(cluster))
                    .filter(name -> isMember.get(name) && separations.shows(name))
                    .limit(1)
                    .map(name -> batch.record(batch.sources().ruleOf(batch.homeOf(cluster)), name)))
        .sorted()
        .toArray();
  }

  public Set<Link.Ends> links() {
    return IntStream.range(0, batch.links().count())
        .mapToObj(batch.links()::names)
        .filter(it -> isMember.get(it[0]) && separations.shows(it[0], it[1]))
        .map(it -> Link.Ends.of(name(it[0]), name(it[1])))
        .collect(Collectors.toSet());
  }

  /** The first so many. */
  public List<Conflict> conflicts(int most) {
    Set<List<Integer>> found = new LinkedHashSet<>();
    separations.forEachConflict(
        groups.roots(),
        (a, b) -> {
          boolean wanted = isMember.get(a) && isMember.get(b) && found.size() < most;
          if (wanted) {
            found.add(batch.names().compare(a, b) < 0 ? List.of(a, b) : List.of(b, a));
          }
          return wanted;
        });
    return found.stream().map(it -> conflict(it.getFirst(), it.getLast())).toList();
  }

  private Conflict conflict(int a, int b) {
    return new Conflict(name(a), name(b), new PathSearch(batch, separations).between(a, b));
  }

  private RecordName name(int name) {
    return batch.sources().name(batch.names(), name);
  }
}
