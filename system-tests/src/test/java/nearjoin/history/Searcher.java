package nearjoin.history;

import static nearjoin.history.Violation.Kind.WRONG_SEARCH;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import nearjoin.client.Target;

/**
 * An auditor who searches for words of records, also of those since replaced, deleted or erased.
 */
final class Searcher implements FeatureUser {
  private static final int PAGE = 200;
  private static final int LONGEST_WORD = 90;

  /**
   * One search and its first page.
   *
   * @param rows each a record, and one of the rules that pair it
   * @param cut whether it says that there are more
   * @param absent the offices that it says were not searched
   */
  record Search(
      List<String> words,
      long newestSeenBefore,
      History.Erased erased,
      long run,
      List<List<String>> rows,
      boolean cut,
      Set<String> absent) {}

  private final Clients clients;
  private final History history;
  private final SearchService service;
  private final Random random;
  final List<Search> searches = new CopyOnWriteArrayList<>();

  Searcher(Clients clients, History history, Api api, Random random) {
    this(
        clients,
        history,
        (voter, words, limit) ->
            api.send(
                voter, "POST", Target.of("search").with("limit", limit), Map.of("words", words)),
        random);
  }

  Searcher(Clients clients, History history, SearchService service, Random random) {
    this.clients = clients;
    this.history = history;
    this.service = service;
    this.random = random;
  }

  @Override
  public void use() throws InterruptedException {
    var _ = search(clients.anyVoter());
  }

  @Override
  public void finish() throws InterruptedException {
    RightRuns runs = new RightRuns(history);
    for (String voter : clients.voters()) {
      clients.insistOnValue(
          "search all offices, and find a record if any has a pair, at " + voter,
          () -> search(voter).filter(it -> isConclusive(runs, it)));
    }
  }

  /** Offices may retire until no pair is left. Brute force says so, and not the cluster. */
  static boolean isConclusive(RightRuns runs, Search last) {
    return last.absent().isEmpty()
        && (!last.rows().isEmpty()
            || runs.complete.lastEntry().getValue().pairedWithout(runs.everErased).isEmpty());
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return searches.stream().flatMap(search -> check(runs, search).stream()).toList();
  }

  static List<Violation> check(RightRuns runs, Search search) {
    return check(runs, search, _ -> true);
  }

  /** For an auditor who may search only some offices. */
  static List<Violation> check(RightRuns runs, Search search, Predicate<String> scope) {
    List<Violation> violations = new ArrayList<>();
    String what = "the search for %s in run %d".formatted(search.words(), search.run());
    Optional<RightRuns.Run> run =
        runs.named(search.run(), search.newestSeenBefore(), what, violations);
    if (run.isPresent()) {
      Set<List<String>> found = Set.copyOf(search.rows());
      Set<List<String>> most = rows(run.get(), search.words(), search.erased().surely());
      Set<List<String>> least = rows(run.get(), search.words(), search.erased().perhaps());
      most.removeIf(row -> !scope.test(Pair.officeOf(row.getFirst())));
      least.retainAll(most);
      least.removeIf(row -> search.absent().contains(Pair.officeOf(row.getFirst())));
      Set<String> records = found.stream().map(List::getFirst).collect(Collectors.toSet());
      boolean full = search.cut() && found.size() == PAGE;
      if (records.size() < search.rows().size()
          || !most.containsAll(found)
          || !(full || least.stream().map(List::getFirst).allMatch(records::contains))) {
        violations.add(
            new Violation(
                WRONG_SEARCH,
                what + Checker.difference(most, search.rows()) + ", without " + search.absent()));
      }
    }
    return violations;
  }

  @Override
  public Map<String, Integer> counts() {
    int finds = (int) searches.stream().filter(it -> !it.rows().isEmpty()).count();
    return Map.of("searches", searches.size(), "searches with a find", finds);
  }

  private static Set<List<String>> rows(RightRuns.Run run, List<String> words, Set<String> erased) {
    Map<String, Boolean> hasWords = new HashMap<>();
    Set<List<String>> rows = new HashSet<>();
    for (Pair pair : run.pairs()) {
      for (String record : List.of(pair.first(), pair.second())) {
        if (!pair.hasAnyOf(erased)
            && hasWords.computeIfAbsent(
                record, it -> run.records().get(it).tokens().containsAll(words))) {
          rows.add(List.of(record, pair.rule()));
        }
      }
    }
    return rows;
  }

  Optional<Search> search(String voter) throws InterruptedException {
    List<String> words = words();
    if (words.isEmpty()) {
      return Optional.empty();
    }
    long newestSeen = history.newestSeen();
    History.Erased before = history.erased();
    JsonNode page = service.search(voter, String.join(" ", words), PAGE);
    List<List<String>> rows =
        page.required("items")
            .valueStream()
            .map(it -> List.of(Pair.name(it), it.path("rule").asText("")))
            .toList();
    Search search =
        new Search(
            words,
            newestSeen,
            history.erasedSince(before),
            page.required("run").asLong(),
            rows,
            page.required("more").asBoolean() || page.required("total").asInt() > rows.size(),
            page.path("absent")
                .propertyStream()
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
    searches.add(search);
    return Optional.of(search);
  }

  /** Up to two words of any edit. */
  private List<String> words() {
    List<Edit> edits;
    synchronized (history) {
      edits = history.sent.values().stream().flatMap(List::stream).toList();
    }
    List<String> words =
        new ArrayList<>(
            edits.isEmpty() ? List.of() : edits.get(random.nextInt(edits.size())).tokens());
    Collections.shuffle(words, random);
    return words.stream()
        .filter(it -> it.length() <= LONGEST_WORD)
        .limit(random.nextInt(1, 3))
        .toList();
  }
}
