package nearjoin.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import nearjoin.cli.Cli;
import nearjoin.cli.records.PostgresServer;
import nearjoin.cluster.erasure.TextSearch;
import nearjoin.cluster.webhook.Receiver;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.config.NodeConfig;
import nearjoin.history.Checker;
import nearjoin.history.Clerks;
import nearjoin.history.Clients;
import nearjoin.history.Disks;
import nearjoin.history.Edit;
import nearjoin.history.FeatureUsers;
import nearjoin.history.History;
import nearjoin.history.LoadService;
import nearjoin.history.ModelRule;
import nearjoin.history.Reviewers;
import nearjoin.history.RunFacts;
import nearjoin.history.Script;
import nearjoin.history.Violation;
import nearjoin.lab.local.LocalCluster;
import nearjoin.server.node.context.NodeContext;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Uses a cluster of the last release, upgrades it one node at a time under load, takes up the new
 * features, and restores that release's backups. {@code scripts/check-upgrade} runs it.
 */
@EnabledIfSystemProperty(named = "old.launcher", matches = ".+")
class UpgradeTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int RECORDS = Integer.getInteger("records", 1_200);
  private static final List<String> FOUNDERS = List.of("office-0000", "office-0001", "office-0002");
  private static final String JOINER = "office-0003";
  private static final List<String> LINKED = FOUNDERS.subList(0, 2);
  private static final String LINKED_ID = "linked";
  private static final String LOSS = "The cellar was flooded";
  private static final List<String> SORTS = List.of("+", "-", "=");
  private static final ModelRule WHOLE = new ModelRule("whole-1", SORTS, null);
  private static final Clients.Pace PACE =
      new Clients.Pace(5, Duration.ofMillis(300), Duration.ofMinutes(5));

  /** A step that may fail in any way. */
  private interface Step {
    void take() throws Exception;
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final Random random = new Random(new SplittableRandom(SEED).nextLong());
  private final Script script = new Script(SEED);
  private final History history = new History(FOUNDERS);
  private final List<String> upgraded = new CopyOnWriteArrayList<>();
  private final NavigableSet<Long> completeRuns = new TreeSet<>();
  private final AtomicBoolean allAreUpgraded = new AtomicBoolean();

  /** A run takes minutes, so it goes on after a wrong answer. */
  private final SoftAssertions softly = new SoftAssertions();

  private PostgresServer postgres;
  private Launcher old;
  private Launcher current;
  private HttpService service;
  private Clients clients;
  private Reviewers reviewers;
  private SyncedOffice synced;

  @BeforeEach
  void foundOnTheLastRelease(@TempDir Path database) throws Exception {
    postgres = PostgresServer.startOrSkip(database, SyncedOffice.USER, SyncedOffice.PASSWORD);
    Path cluster = folder.resolve("cluster");
    old = new Launcher(Path.of(System.getProperty("old.launcher")), cluster);
    current = new Launcher(Path.of(System.getProperty("new.launcher", "./nearjoin")), cluster);
    old.up(
        "--offices=" + FOUNDERS.size(),
        "--values=" + System.getProperty("values", "canonical"),
        "--java-option=-XX:TieredStopAtLevel=1");
    service =
        new HttpService(cluster) {
          @Override
          public Optional<RunFacts> outcome(long run) throws InterruptedException {
            return super.outcome(run).map(synced::leftOutOf);
          }
        };
    clients = new Clients(service, history, PACE);
    var review = new OneRuleAPair(new HttpReview(service), WHOLE.name(), allAreUpgraded::get);
    reviewers = new Reviewers(clients, history, review, new AllDisks(), SEED);
    synced = new SyncedOffice(postgres.url(), folder.resolve("database.secret"), service);
  }

  @AfterEach
  void stop() throws Exception {
    postgres.stop();
    nodes().down();
    clients.close();
    service.close();
    softly.assertAll();
  }

  @Test
  void aUsedClusterIsUpgradedUnderLoad() throws Exception {
    long lastOldRun = useTheLastRelease();
    Map<String, Map<String, String>> records = new LinkedHashMap<>();
    for (String office : nodes().offices()) {
      old.run("backup", office, backup(office));
      records.put(office, service.records(office));
    }
    old.run("voter", "backup", backup("voters"));
    Map<String, List<String>> lasting = lastingAnswers(lastOldRun);
    Map<String, List<String>> review = reviewAnswers();
    List<String> links = lines(old.run("links"));
    List<String> gaps = gapsInTheTrail();

    upgradeEachNode();
    requireLastingEntities(lastOldRun, night(() -> {}).run());
    allAreUpgraded.set(true);
    softly.assertThat(lines(old.run("links"))).isEqualTo(links);
    link(current, "remove");
    useTheNewFeatures(night(() -> {}).run());
    softly.assertThat(Checker.check(history)).isEmpty();
    assertThat(history.counts()).doesNotContainValue(0L);
    note(history.toString());
    requireSame(lasting, lastingAnswers(lastOldRun));
    requireCredentials();
    useTheOldCommands();
    softly.assertThat(gapsInTheTrail()).isEqualTo(gaps);

    restoreTheVoters();
    requireSame(lasting, lastingAnswers(lastOldRun));
    requireSame(review, reviewAnswers());
    softly.assertThat(lines(old.run("links"))).isEqualTo(links);
    requireCredentials();
    restoreTheOffices(records);
    runAfterARestore();
    softly.assertThat(entities()).isEqualTo(entities("--run=" + lastOldRun));
    assertThat(lines(current.run("pairs")))
        .isEqualTo(lines(current.run("pairs", "--run=" + lastOldRun)));
    requireHealth();
  }

  private long useTheLastRelease() throws Exception {
    old.run("settings", "--keep-runs=60");
    setRules(WHOLE, new ModelRule("part-1", SORTS.subList(0, 2), "0.75"));
    join(old, SyncedOffice.NAME);
    addCredential("writer", "--role=writer", "--office=" + SyncedOffice.NAME);
    addCredential("revoked", "--role=writer", "--office=" + SyncedOffice.NAME);
    addCredential("auditor", "--role=auditor", "--office=" + FOUNDERS.getLast());
    addCredential("clerk", "--role=clerk", "--office=" + FOUNDERS.getFirst());
    old.run("credential", "revoke", "revoked");
    synced.changeAndSync(old, secret("writer"));
    old.run("backup", SyncedOffice.NAME, backup("early"));
    clients.write(script.day(FOUNDERS, RECORDS, RECORDS / 30), Duration.ZERO).join();
    for (String office : LINKED) {
      var record =
          new Edit(
              900_000_000 + LINKED.indexOf(office),
              LINKED_ID,
              false,
              List.of(office.replace("office-", "LINKED")));
      clients.write(Map.of(office, List.of(record)), Duration.ZERO).join();
    }
    night(() -> {});
    link(old, "add");

    nodes().down(List.of(SyncedOffice.NAME));
    old.run("restore", SyncedOffice.NAME, backup("early"), "--replace");
    old.up("--no-wait");
    acceptLoss(old, SyncedOffice.NAME);
    synced.changeAndSync(old, secret("writer"));
    night(() -> {});

    join(old, JOINER);
    history.joined(JOINER);
    setRules(WHOLE, new ModelRule("part-1", SORTS, "0.9"));
    do {
      night(() -> {});
    } while (history.counts().get("erasures") == 0);
    requireCredentials();
    clients.write(script.day(history.members(), RECORDS / 4, 3), Duration.ZERO).join();
    // No write races with this cutoff, so the backups hold just this run's records.
    RunFacts last = clients.night(Map.of(), PACE.patience());
    last.requireComplete();
    completeRuns.add(last.run());
    return last.run();
  }

  /** One node also goes back for a night. */
  private void upgradeEachNode() throws Exception {
    List<String> order = new ArrayList<>(nodes().offices());
    Collections.shuffle(order, random);
    int returns = random.nextInt(order.size() - 1);
    for (String node : order) {
      night(() -> restart(node, current));
      if (order.indexOf(node) == returns) {
        night(() -> restart(node, old));
        night(() -> restart(node, current));
      }
      requireCredentials();
    }
  }

  private void restart(String node, Launcher release) throws Exception {
    Thread.sleep(random.nextInt(1_000));
    if (random.nextBoolean()) {
      nodes().pid(node).flatMap(ProcessHandle::of).orElseThrow().destroyForcibly();
    }
    nodes().down(List.of(node));
    release.up();
    if (release.equals(current)) {
      upgraded.add(node);
    } else {
      upgraded.remove(node);
    }
  }

  private void link(Launcher release, String verb) throws Exception {
    release.run("links", verb, LINKED.getFirst(), LINKED_ID, LINKED.getLast(), LINKED_ID);
  }

  /** From each run to the next, the same records keep their entity, and the link holds. */
  private void requireLastingEntities(long firstRun, long lastRun) throws Exception {
    Map<List<String>, String> before = new HashMap<>();
    for (long run : completeRuns.subSet(firstRun, true, lastRun, true)) {
      Map<List<String>, String> now = entities("--run=" + run);
      softly.assertThat(now).containsKey(LINKED.stream().map(it -> it + "/" + LINKED_ID).toList());
      before.keySet().retainAll(now.keySet());
      softly.assertThat(now).as("entities of run " + run).containsAllEntriesOf(before);
      before = now;
    }
  }

  /** The id of each, by its records. Those with a record that may be erased are left out. */
  private Map<List<String>, String> entities(String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("export", "entities", "--format=jsonl"));
    command.addAll(List.of(options));
    Map<String, List<String>> members = new HashMap<>();
    for (String line : lines(current.run(command.toArray()))) {
      JsonNode row = Json.MAPPER.readTree(line);
      members
          .computeIfAbsent(row.required("entity").asText(), _ -> new ArrayList<>())
          .add(row.path("office").asText() + "/" + row.path("id").asText());
    }
    Map<List<String>, String> ids = new HashMap<>();
    members.forEach((id, records) -> ids.put(records, id));
    ids.keySet().removeIf(it -> it.toString().contains("erasable"));
    return ids;
  }

  private void useTheNewFeatures(long lastRunWithoutWebhook) throws Exception {
    try (Receiver receiver = new Receiver();
        Clerks clerks = new Clerks(new HttpChecks(service), history, clients, PACE.pause(), SEED)) {
      FeatureUsers users =
          new FeatureUsers(clients, history, service, new PlainLoads(), receiver, SEED);
      users.begin();
      List<Step> changes =
          List.of(
              () -> current.run("settings", "--witnesses=1"),
              this::moveToHubs,
              () -> {
                current.run("settings", "--witnesses=2");
                setRules(WHOLE, new ModelRule("part-same", SORTS, "0.6"));
              });
      for (Step change : changes) {
        change.take();
        users.evening();
        night(() -> {});
        users.morning();
      }
      clients.finish();
      List<Violation> violations = new ArrayList<>(users.finish());
      violations.removeIf(
          it ->
              it.kind() == Violation.Kind.LOST_MESSAGE
                  && Long.parseLong(it.detail().split(" ", -1)[1]) <= lastRunWithoutWebhook);
      softly.assertThat(violations).isEmpty();
      assertThat(users.counts()).doesNotContainValue(0);
      note(users.counts().toString());
      clerks.finish();
      reviewers.finish();
    }
    follow();
  }

  /** The first pass reads the whole table, and finds the old release's records to be its own. */
  private void follow() throws Exception {
    for (int pass = 0; pass < 2; pass++) {
      assertThat(synced.changeAndSync(current, secret("writer"), Map.of("follow", true)))
          .contains(
              "\"full\":" + (pass == 0), "\"added\":1,\"changed\":1,\"deleted\":1,\"unowned\":0");
      synced.requireEqualToItsTable();
    }
  }

  private void moveToHubs() throws Exception {
    List<String> offices = nodes().offices();
    for (String voter : FOUNDERS) {
      join(current, voter.replace("office", "hub"), "--hub");
    }
    for (String office : offices) {
      current.run("office", "join", office, "--no-owner-fit");
    }
    for (String voter : FOUNDERS) {
      clients.insist(
          "replace " + voter,
          () -> {
            service.replaceVoter(voter, voter.replace("office", "hub"));
            return voter;
          });
    }
    old = old.reaching(service.voters());
  }

  private void useTheOldCommands() throws Exception {
    String[] pair = lines(old.run("pairs")).getFirst().split(",", -1);
    assertThat(old.run("partners", pair[0], pair[1], "--limit=1000")).contains(pair[3]);
    old.run("compare", pair[0], pair[1], pair[2], pair[3]);
    assertThat(old.run("trail", "--accept-gaps")).contains("revoked");
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve(JOINER + ".csv"), "id,text\nloaded,Ada Byron\n");
    old.run("load", files);
    assertThat(old.run("record", "get", JOINER, "loaded")).contains("Byron");
    old.run("record", "put", JOINER, "loaded", "{\"text\":\"Ada Lovelace\"}");
    assertThat(old.run("record", "get", JOINER, "loaded")).contains("Lovelace");
    old.run("record", "delete", JOINER, "loaded");
    old.run("erase", JOINER, "loaded");
    Path rules = folder.resolve("rules.json");
    Files.writeString(rules, ModelRule.json(List.of(WHOLE)).path("rules").toString());
    old.run("rules", rules);
    assertThat(old.run("run", "--json")).contains(LOSS);
    for (String command : List.of("status", "runs", "settings", "clusters", "audit", "trial")) {
      Cli.Outcome outcome = old.attempt(command);
      softly.assertThat(outcome.exitCode()).as("%s: %s", command, outcome).isZero();
    }
    old.run("office", "list");
    Path nightly = Files.createDirectory(folder.resolve("nightly"));
    Path office = Files.copy(backup(SyncedOffice.NAME), nightly.resolve("office"));
    old.run("backup", SyncedOffice.NAME, office, "--overwrite");
    current.run("backup", SyncedOffice.NAME, office, "--overwrite");
    Path voters = Files.copy(backup("voters"), nightly.resolve("voters"));
    old.run("voter", "backup", voters, "--overwrite");
    assertThat(Files.mismatch(voters, backup("voters"))).isNotNegative();
    current.run("voter", "backup", voters, "--overwrite");
  }

  /** The office that was restored may have one. The upgrade must add none. */
  private List<String> gapsInTheTrail() throws Exception {
    List<String> gaps =
        lines(old.run("trail", "--accept-gaps")).stream()
            .filter(it -> it.matches("(?i).*\\bgap\\b.*"))
            .map(it -> it.replaceAll(" +", " "))
            .toList();
    note("gaps in the trail: " + gaps);
    return gaps;
  }

  private void restoreTheVoters() throws Exception {
    note("all voters are lost");
    nodes().down(service.voters());
    for (String voter : service.voters()) {
      Folders.wipe(config(voter).data());
    }
    current.up("--no-wait");
    note(current.run("voter", "restore", backup("voters")));
  }

  private void restoreTheOffices(Map<String, Map<String, String>> records) throws Exception {
    note("all records are lost");
    nodes().down(List.copyOf(records.keySet()));
    for (String office : records.keySet()) {
      Folders.wipe(NodeContext.storeFolder(config(office).data()));
      Folders.wipe(config(office).mirror());
      current.run("restore", office, backup(office));
    }
    current.up("--no-wait");
    for (String office : records.keySet()) {
      acceptLoss(current, office);
      assertThat(service.records(office)).as(office).isEqualTo(records.get(office));
    }
  }

  /** Offices have seen the next run's number, so the runbook allows that run to fail. */
  private void runAfterARestore() throws Exception {
    Cli.Outcome first = current.attempt("run", "--json", "--deadline=5m");
    if (first.exitCode() != 0) {
      assertThat(first.out()).contains("The run log has gone back");
      current.run("run", "--deadline=5m");
    }
  }

  /** The step is taken once the run is asked for. The old {@code sync} works throughout. */
  private RunFacts night(Step step) throws Exception {
    AtomicBoolean morning = new AtomicBoolean();
    FutureTask<?> passes =
        start(
            () -> {
              while (!morning.get()) {
                synced.changeAndSync(old.reaching(List.of(SyncedOffice.NAME)), secret("writer"));
                Thread.sleep(1_000);
              }
            });
    CountDownLatch asked = new CountDownLatch(1);
    FutureTask<?> taken =
        start(
            () -> {
              asked.await();
              step.take();
            });
    RunFacts run;
    try {
      do {
        run =
            reviewers.night(
                script.day(history.members(), RECORDS / 12, 3), PACE.patience(), asked::countDown);
        run.requireComplete();
        completeRuns.add(run.run());
      } while (!taken.isDone());
      taken.get();
    } finally {
      morning.set(true);
      taken.cancel(true);
    }
    passes.get();
    clients.readFromEveryVoter();
    clients.audit();
    reviewers.morning();
    synced.requireEqualToItsTable();
    requireHealth();
    note(
        "%s; %s leads; upgraded: %s"
            .formatted(run.outline(), service.leader().orElse("nobody"), upgraded));
    return run;
  }

  /** The old release mends voters that differ, so only the logs would show it. */
  private void requireHealth() throws Exception {
    insist(old, "status", "--check");
    for (String node : nodes().offices()) {
      assertThat(Files.readAllLines(old.cluster().resolve("_logs/" + node + ".log"), UTF_8))
          .filteredOn(line -> line.matches(".*(states? differ|Exception in thread).*"))
          .as("the log of " + node)
          .isEmpty();
    }
  }

  private void requireCredentials() throws Exception {
    requireRefusal("revoked", SyncedOffice.NAME);
    requireRefusal("writer", JOINER);
    assertThat(old.run("pairs", as("auditor")).lines().skip(1))
        .isNotEmpty()
        .allMatch(pair -> pair.contains(FOUNDERS.getLast()));
  }

  private void requireRefusal(String credential, String office) throws Exception {
    Cli.Outcome read = current.attempt("record", "get", office, "any", as(credential));
    assertThat(read.exitCode()).as("%s at %s: %s", credential, office, read).isEqualTo(4);
  }

  /** What no later night changes, but by an erasure. */
  private Map<String, List<String>> lastingAnswers(long run) throws Exception {
    Map<String, List<String>> answers =
        answers(
            "pairs --run=" + run,
            "pairs --run=" + run + " --new",
            "pairs --run=" + run + " " + as("auditor"),
            "export gone --run=" + run,
            "export entities --format=jsonl --run=" + run,
            "credential list");
    answers.replaceAll(
        (_, lines) -> lines.stream().filter(it -> !it.contains("erasable")).toList());
    return answers;
  }

  private Map<String, List<String>> reviewAnswers() throws Exception {
    return answers("pairs", "rules", "export verdicts", "export findings " + as("clerk"));
  }

  private Map<String, List<String>> answers(String... commands) throws Exception {
    Map<String, List<String>> answers = new LinkedHashMap<>();
    for (String command : commands) {
      answers.put(command, lines(old.run((Object[]) command.split(" ", -1))));
      assertThat(answers.get(command)).as(command).hasSizeGreaterThan(1);
    }
    return answers;
  }

  private void requireSame(Map<String, List<String>> then, Map<String, List<String>> now) {
    then.forEach(
        (command, lines) ->
            softly.assertThat(now.get(command)).as(command).containsExactlyElementsOf(lines));
  }

  private void setRules(ModelRule... rules) throws InterruptedException {
    history.rulesSet(
        clients.insist(
            "set the rules",
            () -> {
              service.setRules(ModelRule.json(List.of(rules)));
              return List.of(rules);
            }));
  }

  private void join(Launcher release, String... nameAndOptions) throws Exception {
    List<String> command = new ArrayList<>(List.of("office", "join"));
    command.addAll(List.of(nameAndOptions));
    release.run(command.toArray());
    service.reconnect();
  }

  /** It is refused until the office has heard of its loss. */
  private void acceptLoss(Launcher release, String office) throws InterruptedException {
    insist(release, "office", "accept-loss", office, "--reason=" + LOSS);
  }

  private void insist(Launcher release, Object... command) throws InterruptedException {
    clients.insist(
        List.of(command).toString(),
        () -> {
          Cli.Outcome outcome;
          try {
            outcome = release.attempt(command);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          if (outcome.exitCode() != 0) {
            throw new NearjoinException(ErrorCode.NOT_READY, outcome.toString());
          }
          return outcome;
        });
  }

  private void addCredential(String name, String role, String office) throws Exception {
    Files.writeString(secret(name), old.run("credential", "add", name, role, office));
  }

  private String as(String credential) {
    return "--credential-file=" + secret(credential);
  }

  private Path secret(String credential) {
    return folder.resolve(credential + ".secret");
  }

  private Path backup(String name) {
    return folder.resolve(name + ".backup");
  }

  private LocalCluster nodes() throws IOException {
    return LocalCluster.open(old.cluster());
  }

  private NodeConfig config(String node) throws IOException {
    return NodeConfig.read(nodes().configFile(node));
  }

  private static List<String> lines(String text) {
    return text.lines().sorted().toList();
  }

  private static FutureTask<?> start(Step step) {
    FutureTask<?> task =
        new FutureTask<>(
            () -> {
              step.take();
              return step;
            });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static void note(String text) {
    System.out.println(LocalTime.now(ZoneOffset.UTC).withNano(0) + " " + text);
  }

  private final class PlainLoads implements LoadService {
    @Override
    public boolean loadsTables() {
      return false;
    }

    @Override
    public Counts load(String office, List<Edit> edits) {
      return LossyLoads.load(
          old.cluster(), folder.resolve("load"), office, ".jsonl", edits, UpgradeTest::note);
    }
  }

  /** Every file in the cluster's folder. */
  private final class AllDisks implements Disks {
    @Override
    public void deleteWhatItNames(String reason) {
      NodeDisks.deleteFoldersIn(reason);
    }

    @Override
    public List<String> filesWith(String word) {
      try {
        return TextSearch.filesWith(word, old.cluster());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
