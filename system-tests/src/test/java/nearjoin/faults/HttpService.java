package nearjoin.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import nearjoin.client.ClusterClient;
import nearjoin.client.Connection;
import nearjoin.client.OfficeClient;
import nearjoin.client.Patience;
import nearjoin.client.Target;
import nearjoin.client.WatchedRetries;
import nearjoin.cluster.coordinator.TrafficMeter.Reading;
import nearjoin.common.concurrent.Parallel;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.ClusterAccess;
import nearjoin.history.Api;
import nearjoin.history.Edit;
import nearjoin.history.Pair;
import nearjoin.history.RunFacts;
import nearjoin.history.Service;

/** Any cluster that a {@code cluster.json} describes, through its HTTP API. */
class HttpService implements Service, Api, AutoCloseable {
  private static final int CLUSTERS_A_PAGE = 100;
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** The client's own retries of a write carry one key, so a paused node can't reorder them. */
  private static final Patience FOR_WRITES = new Patience(SILENCE, Duration.ofHours(1), _ -> {});

  private static final Patience ONE_TRY = new Patience(SILENCE, Duration.ZERO, _ -> {});

  private final Path folder;
  private final List<String> voters;
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicInteger mostCells = new AtomicInteger();

  /** Counts the beginnings and ends of erasures, so it is odd during one. */
  private final AtomicInteger erasureEdges = new AtomicInteger();

  private final String secret;
  private final List<HttpService> signedIn = new CopyOnWriteArrayList<>();
  private volatile ClusterClient client;
  private volatile Optional<String> keptAway = Optional.empty();

  HttpService(Path folder) {
    this(folder, ClusterAccess.read(folder).readToken());
  }

  private HttpService(Path folder, String secret) {
    this.secret = secret;
    this.folder = folder;
    voters = new CopyOnWriteArrayList<>(ClusterAccess.read(folder).voters());
    client = connect();
  }

  @Override
  public long write(String office, List<Edit> edits, Runnable inDoubt) throws InterruptedException {
    try {
      return write(WatchedRetries.of(client.office(office), inDoubt), edits);
    } catch (NearjoinException e) {
      inDoubt.run();
      throw e;
    }
  }

  private static long write(OfficeClient home, List<Edit> edits) throws InterruptedException {
    if (edits.getFirst().deletes()) {
      return home.delete(edits.stream().map(Edit::id).toList()).sequence();
    }
    String lines = edits.stream().map(edit -> edit.json() + "\n").collect(Collectors.joining());
    return home.write(lines.getBytes(UTF_8)).sequence();
  }

  @Override
  public Map<String, String> records(String office) throws InterruptedException {
    OfficeClient home = client.office(office);
    List<String> ids = new ArrayList<>();
    try {
      home.list(0, record -> ids.add(record.id()));
    } catch (IOException e) {
      throw brokeOff(e);
    }
    Map<String, String> records = new ConcurrentHashMap<>();
    // One at a time would take many minutes after a day at the peak rate.
    int lanes = 16;
    Parallel.forEach(
        lanes,
        lane -> {
          for (int at = lane; at < ids.size(); at += lanes) {
            String id = ids.get(at);
            home.get(id).ifPresent(json -> records.put(id, new String(json, UTF_8).strip()));
          }
        });
    return records;
  }

  @Override
  public long startRun(String key, Duration deadline) throws InterruptedException {
    Object request = Map.of("deadline_seconds", deadline.toSeconds());
    return nextVoter().send("POST", Target.of("runs"), request, key).path("run").asLong();
  }

  @Override
  public Optional<RunFacts> outcome(long run) throws InterruptedException {
    JsonNode view = nextVoter().get(Target.of("runs", run).with("wait", 1));
    mostCells.accumulateAndGet(view.path("notes").path("cells").asInt(), Math::max);
    return switch (view.path("state").asText()) {
      case "complete" -> Optional.of(facts(view));
      case "failed" -> Optional.of(RunFacts.failed(run, view.path("failure").asText()));
      default -> Optional.empty();
    };
  }

  @Override
  public List<String> voters() {
    return List.copyOf(voters);
  }

  /** As an auditor does: the first page names the run, and all later requests stay on it. */
  @Override
  public Optional<Reading> readLatest(String voter) throws InterruptedException {
    Connection node = only(voter);
    int edges = erasureEdges.get();
    JsonNode page;
    try {
      page = node.get(Target.of("clusters").with("limit", CLUSTERS_A_PAGE));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
    long run = page.path("run").asLong();
    long paged = pairsOnAllPages(node, page);
    List<Pair> pairs = streamPairs(node, run);
    // An erasure changes a run between two requests.
    boolean erasing = edges % 2 == 1 || edges != erasureEdges.get();
    if (paged != pairs.size() && !erasing) {
      throw new AssertionError(
          "Run %d has %d pairs on its pages, but streams %d".formatted(run, paged, pairs.size()));
    }
    return Optional.of(new Reading(run, pairs));
  }

  @Override
  public void join(String office, String address, String api) throws InterruptedException {
    Object member = Map.of("address", address, "api", api, "owner_fit", true);
    nextVoter().send("PUT", Target.of("members", office), member);
    reconnect();
  }

  @Override
  public void retire(String office) throws InterruptedException {
    nextVoter().send("DELETE", Target.of("members", office), new byte[0]);
  }

  @Override
  public void replaceVoter(String leaving, String joining) throws InterruptedException {
    Object seat = Map.of("leaving", leaving, "joining", joining);
    nextVoter().send("POST", Target.of("voters", "replace"), seat);
    voters.replaceAll(voter -> voter.equals(leaving) ? joining : voter);
  }

  @Override
  public void setThreshold(String decimal) throws InterruptedException {
    nextVoter().send("PATCH", Target.of("settings"), Map.of("threshold", decimal));
  }

  @Override
  public void setRules(JsonNode rules) throws InterruptedException {
    nextVoter().send("PUT", Target.of("rules"), rules);
  }

  @Override
  public JsonNode send(String node, String method, Target target, Object body)
      throws InterruptedException {
    return only(node).send(method, target, body);
  }

  @Override
  public List<JsonNode> lines(String node, Target target) throws InterruptedException {
    try {
      return Json.MAPPER
          .readerFor(JsonNode.class)
          .<JsonNode>readValues(only(node).bytes(target))
          .readAll();
    } catch (IOException e) {
      throw new AssertionError("The answer to " + target + " is not JSON Lines.", e);
    }
  }

  @Override
  public List<Pair> pairs(String voter, long run) throws InterruptedException {
    return streamPairs(only(voter), run);
  }

  @Override
  public Api signedInWith(String otherSecret) {
    HttpService other = new HttpService(folder, otherSecret);
    signedIn.add(other);
    return other;
  }

  /** No erasure is tried at this voter: it returns in the morning, which waits for the tries. */
  void setKeptAway(Optional<String> voter) {
    keptAway = voter;
  }

  /** Stays with one voter and one key, so that no forgotten try goes on behind a later one. */
  JsonNode erase(String office, String id) throws InterruptedException {
    String voter;
    do {
      voter = nextVoterName();
    } while (keptAway.equals(Optional.of(voter)));
    Connection node = client.office(voter).connection();
    String key = UUID.randomUUID().toString();
    erasureEdges.updateAndGet(edges -> edges | 1);
    JsonNode receipt;
    do {
      receipt = node.send("POST", Target.of("erasures"), Map.of("office", office, "id", id), key);
    } while (!receipt.has("complete"));
    if (receipt.path("complete").asBoolean()) {
      erasureEdges.incrementAndGet();
    }
    return receipt;
  }

  /** In any run so far. */
  int mostCells() {
    return mostCells.get();
  }

  Optional<String> leader() throws InterruptedException {
    return withRole("leader").stream().findFirst();
  }

  /** As the next voter sees it. */
  List<String> withRole(String role) throws InterruptedException {
    return nextVoter()
        .get(Target.of("status"))
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("roles").valueStream().anyMatch(it -> it.asText().equals(role)))
        .map(node -> node.path("office").asText())
        .toList();
  }

  @Override
  public void close() {
    client.close();
    signedIn.forEach(HttpService::close);
  }

  private ClusterClient connect() {
    return ClusterClient.of(ClusterAccess.read(folder), secret, FOR_WRITES);
  }

  void reconnect() {
    client.close();
    client = connect();
    signedIn.forEach(HttpService::reconnect);
  }

  Connection nextVoter() throws InterruptedException {
    return only(nextVoterName());
  }

  private String nextVoterName() {
    return voters.get(turn.getAndIncrement() % voters.size());
  }

  Connection only(String office) throws InterruptedException {
    return client.office(office).connection().with(ONE_TRY);
  }

  private static long pairsOnAllPages(Connection node, JsonNode first) throws InterruptedException {
    Target pages =
        Target.of("clusters").with("run", first.path("run")).with("limit", CLUSTERS_A_PAGE);
    long pairs = 0;
    for (int offset = 0; offset < first.path("total").asInt(); offset += CLUSTERS_A_PAGE) {
      JsonNode page = offset == 0 ? first : node.get(pages.with("offset", offset));
      pairs += page.path("items").valueStream().mapToLong(row -> row.path("pairs").asLong()).sum();
    }
    return pairs;
  }

  /** The script's names need no quoting. */
  static List<Pair> streamPairs(Connection node, long run) throws InterruptedException {
    try (BufferedReader csv =
        new BufferedReader(
            new InputStreamReader(node.stream(Target.of("pairs").with("run", run)), UTF_8))) {
      return csv.lines()
          .skip(1)
          .map(line -> line.split(",", -1))
          .map(
              c ->
                  Pair.of(c[0], c[1], c[2], c[3], Integer.parseInt(c[4]), Integer.parseInt(c[5]))
                      .under(c.length > 7 ? c[7] : ""))
          .toList();
    } catch (IOException e) {
      throw brokeOff(e);
    }
  }

  static Map<String, Long> cutoffs(JsonNode run) {
    Map<String, Long> cutoffs = new HashMap<>();
    run.path("cutoff").forEachEntry((office, sequence) -> cutoffs.put(office, sequence.asLong()));
    return cutoffs;
  }

  private static RunFacts facts(JsonNode run) {
    return new RunFacts(
        run.path("run").asLong(),
        "",
        new BigDecimal(run.path("threshold").asText()),
        cutoffs(run),
        run.path("records").asLong(),
        run.path("pairs").asLong());
  }

  private static NearjoinException brokeOff(IOException cause) {
    return new NearjoinException(ErrorCode.UNREACHABLE, "An answer broke off: " + cause, cause);
  }
}
