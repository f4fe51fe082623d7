package nearjoin.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import nearjoin.client.Target;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.history.EntityChecker.Change;
import nearjoin.history.EntityChecker.Export;
import nearjoin.history.EntityChecker.Replay;

/** Another system, which exports the entities, and reads the feed from each export to the next. */
final class FeedFollower implements FeatureUser {
  /** Few, so that a run's changes come from several voters. */
  private static final int CHANGES_A_PAGE = 40;

  private final Clients clients;
  private final History history;
  private final Api api;
  private final Links links;
  private final Separations separations;
  final List<Export> exports = new CopyOnWriteArrayList<>();
  final List<Replay> replays = new CopyOnWriteArrayList<>();
  private Optional<Export> followed = Optional.empty();

  FeedFollower(Clients clients, History history, Api api, Links links, Separations separations) {
    this.clients = clients;
    this.history = history;
    this.api = api;
    this.links = links;
    this.separations = separations;
  }

  @Override
  public void use() throws InterruptedException {
    var _ = follow(export(clients.anyVoter()));
  }

  /** Every voter has the entities again before the next night harms another's. */
  @Override
  public void morning() throws InterruptedException {
    for (String voter : clients.voters()) {
      clients.insist("follow the entities at " + voter, () -> follow(export(voter)));
    }
  }

  @Override
  public List<Violation> check(RightRuns runs) {
    return EntityChecker.check(runs, links, separations, exports, replays);
  }

  @Override
  public Map<String, Integer> counts() {
    int changes = replays.stream().mapToInt(it -> it.changes().size()).sum();
    return Map.of("exports", exports.size(), "changes of entities", changes);
  }

  private Export export(String voter) throws InterruptedException {
    long newestSeen = history.newestSeen();
    History.Erased before = history.erased();
    JsonNode page = firstPage(voter);
    long run = page.path("run").asLong(History.NO_RUN);
    Map<String, List<String>> entities =
        run == History.NO_RUN ? Map.of() : entities(api, voter, run, false);
    String cursor = page.path("cursor").asText();
    var export = new Export(voter, newestSeen, history.erasedSince(before), run, cursor, entities);
    exports.add(export);
    return export;
  }

  /** The records of each entity, by its id. */
  static Map<String, List<String>> entities(Api api, String voter, long run, boolean onlyInConflict)
      throws InterruptedException {
    Target file =
        Target.of("exports")
            .with("content", "entities")
            .with("format", "jsonl")
            .with("run", run)
            .with("conflict", onlyInConflict ? "true" : null);
    Map<String, List<String>> entities = new HashMap<>();
    for (JsonNode row : api.lines(voter, file)) {
      entities
          .computeIfAbsent(row.required("entity").asText().intern(), _ -> new ArrayList<>())
          .add(Pair.name(row));
    }
    return entities;
  }

  /** Empty if the voter says that there are no entities, which is an answer too. */
  private JsonNode firstPage(String voter) throws InterruptedException {
    try {
      return api.get(voter, Target.of("entities").with("limit", 1));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Json.object();
      }
      throw e;
    }
  }

  private synchronized Export follow(Export next) throws InterruptedException {
    if (next.run() > followed.map(Export::run).orElse(History.NO_RUN)) {
      if (followed.isPresent()) {
        replays.add(new Replay(followed.get(), changes(followed.get().cursor(), next.run()), next));
      }
      followed = Optional.of(next);
    }
    return next;
  }

  private List<Change> changes(String after, long lastRun) throws InterruptedException {
    Target feed = Target.of("changes").with("run", lastRun).with("limit", CHANGES_A_PAGE);
    List<Change> changes = new ArrayList<>();
    for (String cursor = after; ; ) {
      JsonNode page = api.get(clients.anyVoter(), feed.with("after", cursor));
      page.required("items").forEach(it -> changes.add(change(it)));
      if (!page.required("more").asBoolean()) {
        return changes;
      }
      cursor = page.required("cursor").asText();
    }
  }

  private static Change change(JsonNode item) {
    return new Change(
        item.required("kind").asText(),
        item.required("entity").asText(),
        item.path("into").asText(),
        names(item.path("records")),
        item.optional("remaining").filter(JsonNode::isArray).map(FeedFollower::names));
  }

  private static List<String> names(JsonNode records) {
    return records.valueStream().map(Pair::name).toList();
  }
}
