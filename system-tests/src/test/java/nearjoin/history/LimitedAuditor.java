package nearjoin.history;

import static nearjoin.history.Violation.Kind.BEYOND_SCOPE;
import static nearjoin.history.Violation.Kind.NOT_ERASED;
import static nearjoin.history.Violation.Kind.WRONG_RESULT;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.client.Target;
import org.apache.commons.codec.digest.DigestUtils;

/** An auditor of one office, who must be shown all that concerns it and nothing else. */
final class LimitedAuditor implements FeatureUser {
  private static final int PAGE = 1_000;

  /** A run's pairs, the records in its list of entities, and the links. */
  record View(
      long run,
      History.Erased erased,
      Set<Pair> pairs,
      Set<String> records,
      Set<Links.Ends> links) {}

  private final Clients clients;
  private final History history;
  private final Api admin;
  private final Api api;
  private final String secret = UUID.randomUUID().toString();
  private final String office;
  private final Links links;
  private final FeedFollower unlimited;
  private final FeedFollower follower;
  private final Searcher searcher;
  private final List<View> views = new CopyOnWriteArrayList<>();

  LimitedAuditor(
      Clients clients,
      History history,
      Api admin,
      Links links,
      FeedFollower unlimited,
      Random random) {
    this.clients = clients;
    this.history = history;
    this.admin = admin;
    this.links = links;
    this.unlimited = unlimited;
    api = admin.signedInWith(secret);
    office = history.members().get(1);
    follower = new FeedFollower(clients, history, api, links, new Separations());
    searcher = new Searcher(clients, history, api, random);
  }

  @Override
  public void begin() throws InterruptedException {
    Object terms =
        Map.of(
            "role", "auditor", "offices", List.of(office), "sha256", DigestUtils.sha256Hex(secret));
    Target name = Target.of("credentials", "limited");
    clients.insist("add a credential", () -> admin.send(clients.anyVoter(), "PUT", name, terms));
  }

  @Override
  public void use() throws InterruptedException {
    follower.use();
    searcher.use();
    var _ = view(clients.anyVoter());
  }

  @Override
  public void morning() throws InterruptedException {
    follower.morning();
    if (history.newestSeen() != History.NO_RUN) {
      for (String voter : clients.voters()) {
        clients.insist("read as a limited auditor at " + voter, () -> view(voter));
        clients.insistOnValue(
            "search as a limited auditor at " + voter, () -> searcher.search(voter));
      }
    }
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    List<Violation> violations = new ArrayList<>();
    views.forEach(it -> violations.addAll(check(runs, links, office, it)));
    searcher.searches.forEach(it -> violations.addAll(Searcher.check(runs, it, office::equals)));
    violations.addAll(
        EntityChecker.checkLimited(
            runs, office, unlimited.exports, follower.exports, follower.replays));
    return violations;
  }

  static List<Violation> check(RightRuns runs, Links links, String office, View view) {
    RightRuns.Run run = runs.complete.get(view.run());
    Set<Pair> pairs = new HashSet<>(run.pairs());
    pairs.removeIf(it -> !new Links.Ends(it.first(), it.second()).touches(office));
    Set<String> records =
        Stream.concat(
                pairs.stream().map(it -> new Links.Ends(it.first(), it.second())),
                links.lives.keySet().stream()
                    .filter(it -> it.touches(office) && links.lives.get(it).isPerhapsIn(run)))
            .flatMap(it -> Stream.of(it.first(), it.second()))
            .collect(Collectors.toSet());
    String what = "in run %d, the auditor of %s ".formatted(view.run(), office);
    List<Violation> violations = new ArrayList<>();
    Consumer<Object> beyond =
        it -> violations.add(new Violation(BEYOND_SCOPE, what + "sees " + it));
    view.pairs().stream().filter(it -> !pairs.contains(it)).forEach(beyond);
    view.records().stream().filter(it -> !records.contains(it)).forEach(beyond);
    view.links().stream().filter(it -> !it.touches(office)).forEach(beyond);
    pairs.stream()
        .filter(it -> !view.pairs().contains(it) && !it.hasAnyOf(view.erased().perhaps()))
        .forEach(it -> violations.add(new Violation(WRONG_RESULT, what + "lacks " + it)));
    Set<String> erased = view.erased().surely();
    if (view.pairs().stream().anyMatch(it -> it.hasAnyOf(erased))
        || !Collections.disjoint(view.records(), erased)) {
      violations.add(new Violation(NOT_ERASED, what + "sees one of " + erased));
    }
    return violations;
  }

  @Override
  public Map<String, Integer> counts() {
    return Map.of(
        "limited views", views.size(),
        "limited exports", follower.exports.size(),
        "limited searches", searcher.searches.size());
  }

  private View view(String voter) throws InterruptedException {
    History.Erased before = history.erased();
    JsonNode page = api.get(voter, Target.of("entities").with("limit", PAGE));
    long run = page.required("run").asLong();
    Set<String> records =
        page.required("items")
            .valueStream()
            .flatMap(it -> it.required("records").valueStream())
            .map(Pair::name)
            .collect(Collectors.toSet());
    Set<Pair> pairs = Set.copyOf(api.pairs(voter, run));
    Set<Links.Ends> listed = Linker.listed(api, voter);
    View view = new View(run, history.erasedSince(before), pairs, records, listed);
    views.add(view);
    return view;
  }
}
