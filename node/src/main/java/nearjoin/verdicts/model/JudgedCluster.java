package nearjoin.verdicts.model;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import nearjoin.results.query.Lazy;

/** A cluster's records, and its pairs when it was judged, as far as the verdict lists them. */
public final class JudgedCluster {
  private final List<Subject.Name> names;
  private final Map<Subject.Name, Integer> places = new HashMap<>();
  private final Map<Integer, List<Integer>> partners;
  private final Lazy<Optional<PairGraph>> graph;

  private JudgedCluster(
      List<Subject.Name> names,
      Map<Integer, List<Integer>> partners,
      Supplier<Optional<PairGraph>> graph) {
    this.graph = new Lazy<>(graph);
    this.names = names;
    this.partners = partners;
    names.forEach(name -> places.put(name, places.size()));
  }

  JudgedCluster(List<Subject.Name> names, Judgement judgement, VerdictView view) {
    this(
        names,
        judgement
            .event()
            .fact(Fact.FewPartners.class)
            .filter(_ -> names.size() == judgement.event().size())
            .map(Fact.FewPartners::byPlace)
            .orElse(Collections.emptySortedMap()),
        () ->
            judgement
                .allPairs()
                .flatMap(it -> PairGraphParts.read(it, view))
                .filter(_ -> names.size() == judgement.event().size()));
  }

  /** While a verdict holds, it covers whatever pairs its records have. */
  public static JudgedCluster withAnyPairs(List<Subject.Name> names) {
    return new JudgedCluster(names, Map.of(), Optional::empty);
  }

  public boolean has(Subject.Name name) {
    return places.containsKey(name);
  }

  /**
   * If an earlier release judged it, and no run has shown it since, any two of different offices
   * may have been a pair.
   */
  public boolean mayHavePaired(Subject.Name a, Subject.Name b) {
    return has(a)
        && has(b)
        && !a.office().equals(b.office())
        && mayList(a, b)
        && mayList(b, a)
        && mayBeInTheGraph(a, b);
  }

  /** Whether it had a pair that another cluster had when that was judged, or has in a result. */
  boolean sharesAPairWith(JudgedCluster other, Occurrence otherNow) {
    RunSubjects run = otherNow.run();
    int[] shared =
        Arrays.stream(otherNow.subject().records()).filter(it -> has(run.name(it))).toArray();
    if (shared.length < 2) {
      return false;
    } else if (Arrays.stream(shared)
        .mapToObj(run::name)
        .anyMatch(a -> other.listedPartnersOf(a).anyMatch(b -> mayHavePaired(a, b)))) {
      return true;
    }
    return Partners.existAmong(
        run.result(), shared, (a, b) -> mayHavePaired(run.name(a), run.name(b)));
  }

  private Stream<Subject.Name> listedPartnersOf(Subject.Name name) {
    return names.size() == 2
        ? names.stream().filter(it -> !it.equals(name))
        : Stream.ofNullable(places.get(name))
            .flatMap(it -> partners.getOrDefault(it, List.of()).stream())
            .map(names::get);
  }

  private boolean mayBeInTheGraph(Subject.Name a, Subject.Name b) {
    int one = Objects.requireNonNull(places.get(a));
    int other = Objects.requireNonNull(places.get(b));
    return graph.get().map(it -> it.pairs(one, other)).orElse(true);
  }

  private boolean mayList(Subject.Name name, Subject.Name partner) {
    List<Integer> all = partners.get(places.get(name));
    return all == null || all.contains(places.get(partner));
  }
}
