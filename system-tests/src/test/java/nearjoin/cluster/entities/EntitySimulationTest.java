package nearjoin.cluster.entities;

import static nearjoin.server.node.TestCluster.persistently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.erasure.ErasureReceipt;
import nearjoin.cluster.erasure.TextSearch;
import nearjoin.cluster.log.RunReport;
import nearjoin.cluster.log.Settings;
import nearjoin.cluster.resultstore.PagedStore;
import nearjoin.cluster.resultstore.StoreContext;
import nearjoin.cluster.resultstore.Sweeper;
import nearjoin.cluster.resultstore.VersionedFolder;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.common.json.Json;
import nearjoin.config.access.Credential;
import nearjoin.config.access.Role;
import nearjoin.entities.EntityModel;
import nearjoin.entities.Feed;
import nearjoin.entities.Link;
import nearjoin.entities.Links;
import nearjoin.entities.RecordName;
import nearjoin.entities.Serial;
import nearjoin.net.transport.MemoryNetwork;
import nearjoin.net.transport.Route;
import nearjoin.records.store.Change;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.ValidRecord;
import nearjoin.results.format.PagedWriter;
import nearjoin.results.query.Result;
import nearjoin.server.node.Operator;
import nearjoin.server.node.TestCluster;
import nearjoin.server.node.context.NodeContext;
import nearjoin.server.review.Entities;
import nearjoin.server.review.EntityLinks;
import nearjoin.server.review.PairName;
import nearjoin.server.review.Review;
import nearjoin.server.review.ShownRecords;
import nearjoin.server.review.VerdictSubject;
import nearjoin.server.review.Verdicts;
import nearjoin.server.review.Window;
import nearjoin.verdicts.model.Verdict;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three voters and a fourth office against the {@link EntityModel}, over nights of edits, verdicts,
 * links, erasures, renamed rules, killed leaders, wiped voters and restores. {@code
 * -Dentity.clusters=30} runs more.
 */
class EntitySimulationTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final Credential AUDITOR = new Credential("ada", Role.AUDITOR, null);
  private static final Entities.Filter ALL =
      new Entities.Filter(Optional.empty(), Optional.empty(), false, 0);
  private static final Window WHOLE = new Window(0, 10_000);
  private static final int NAMES = 36;

  /** By name, what each of the two rules compares. Equal numbers match. */
  private final Map<String, List<Integer>> records = new TreeMap<>();

  private final Map<Judged, String> verdicts = new HashMap<>();

  private final Set<Set<String>> links = new LinkedHashSet<>();
  private final Set<String> lostIds = new HashSet<>();
  private EntityModel model = new EntityModel();
  private Map<String, Set<String>> replayed;
  private Serial cursor;
  private Random random = new Random(1);
  private TestCluster cluster;
  private Operator operator;

  /** A rule's field, and each record with the value that it had there. */
  private record Judged(int field, Map<String, Integer> values) {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("entity.clusters", 1));
  }

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new TestCluster(folder.resolve("nodes"), 4, 3).up();
    operator = new Operator(cluster, folder.resolve("voters.zip"));
    nameRules("");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void idsLastThroughEveryKindOfNight(int seed) throws Exception {
    random = new Random(seed);
    firstNight();
    List<Integer> events = IntStream.range(0, 12).boxed().collect(Collectors.toList());
    Collections.shuffle(events, random);
    if (events.indexOf(4) < events.indexOf(5)) {
      // The operator restores only a backup that has all kept results.
      Collections.swap(events, events.indexOf(4), events.indexOf(5));
    }
    for (int event : events) {
      judge();
      link();
      edit(7);
      switch (event) {
        case 0, 1 -> erase(pick(records.keySet()));
        case 2 -> nameRules("-renamed");
        case 3 -> operator.emptyDataDisks(List.of(pick(VOTERS)));
        case 4 -> loseOnAllVoters(NodeContext::resultsFolder);
        case 5 -> restoreAnOlderBackup();
        default -> {}
      }
      night(event > 7);
    }
  }

  @Test
  void pairsGoOnWhileTheEntitiesAreLostAndIdsReturnWithTheirFiles(@TempDir Path saved)
      throws Exception {
    firstNight();
    edit(7);
    night(false);
    FileUtils.copyDirectory(
        cluster.parts("a").entitiesFolder().toFile(),
        saved.toFile(),
        it -> it.getName().endsWith(".pages"));
    loseOnAllVoters(NodeContext::entitiesFolder);
    edit(7);

    cluster.completeRun("a");
    assertThat(persistently(() -> cluster.control("a").status()).nodes())
        .flatMap(it -> it.warnings())
        .anyMatch(it -> it.contains("Run 3 has no entities") && it.contains("accept-loss"));
    assertThatThrownBy(() -> read("a", Entities::of)).hasMessageContaining("Run 3 has no entities");

    FileUtils.copyDirectory(saved.toFile(), cluster.parts("b").entitiesFolder().toFile());
    night(false);
  }

  @Test
  void afterAnAcceptedLossNoIdIsIssuedAgain() throws Exception {
    firstNight();
    night(false);
    assertThat(cluster.control("b").entities().acceptLoss().runs()).isEmpty();
    loseOnAllVoters(NodeContext::entitiesFolder);

    assertThat(persistently(() -> cluster.control("b").entities().acceptLoss()))
        .isEqualTo(new EntityStore.Loss(List.of(1L, 2L), null));
    cluster.completeRun("a");

    assertThat(export("c").keySet())
        .hasSameSizeAs(model.issued())
        .doesNotContainAnyElementsOf(model.issued());
    assertThatThrownBy(this::readFeed).hasMessageContaining("Start again");
  }

  @Test
  void aVoterWhoseDiskGoesBackDropsWhatWasErasedSince(@TempDir Path saved) throws Exception {
    persistently(() -> cluster.control("a").changeSettings(old -> old.withRules(List.of())));
    cluster.write("d", "okonkwo", 1);
    cluster.write("b", "other", 1);
    cluster.completeRun("a");
    assertThat(export("c")).hasSize(1);
    Path entities = cluster.parts("c").entitiesFolder();
    cluster.stop("c");
    FileUtils.copyDirectory(entities.toFile(), saved.toFile());
    assertThat(TextSearch.filesWith("okonkwo", saved)).isNotEmpty();
    cluster.start("c");
    TestCluster.await(
        "the erasure is complete",
        () ->
            persistently(() -> cluster.control("b").eraser().erase("d", "okonkwo", "root"))
                .complete());

    cluster.stop("c");
    Folders.delete(entities);
    FileUtils.copyDirectory(saved.toFile(), entities.toFile());
    cluster.start("c");

    TestCluster.await("the id is gone", () -> TextSearch.filesWith("okonkwo", entities).isEmpty());
    assertThat(export("c")).isEqualTo(export("a"));
  }

  @Test
  void anOldDisksFilesGoThoughTheVoterRestartsBeforeItsFirstSweep(@TempDir Path disk)
      throws Exception {
    firstNight();
    StoreContext context = cluster.control("c").entities().context();
    AtomicLong version = new AtomicLong(1);
    AtomicInteger spareRoute = new AtomicInteger(188);
    Supplier<VersionedFolder> restart =
        () ->
            new VersionedFolder(
                context,
                Disk.REAL,
                disk,
                new Route(spareRoute.getAndIncrement(), "entities"),
                _ -> version.get());
    Function<String, byte[]> file = name -> new PagedWriter(new FileFormat(name, 1)).finish();
    VersionedFolder old = restart.get();
    String erased = old.add(file.apply("erased"), 1).digest();
    String again = old.add(file.apply("promised again"), 1).digest();
    old.sweep(1, List.of(erased, again), Set.of(erased, again));

    version.set(5);
    VersionedFolder back = restart.get();
    String named = back.add(file.apply("named"), 5).digest();
    String promised = back.add(file.apply("promised"), 5).digest();
    back.add(file.apply("promised again"), 5);
    restart.get().sweep(5, List.of(named), Set.of(named));

    assertThat(new Sweeper(Disk.REAL, disk).list())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(named, promised, again).map(PagedStore::fileName).toList());
  }

  @Test
  void aFileForTheNextTableOutlastsRestarts() throws Exception {
    firstNight();
    assertThat(export("c")).isNotEmpty();
    EntityStore store = cluster.control("c").entities();
    byte[] content = new PagedWriter(new FileFormat("promised", 1)).finish();
    String digest = store.folder().add(content, store.head().version()).digest();

    for (int restart = 0; restart < 2; restart++) {
      cluster.stop("c");
      cluster.start("c");
      operator.awaitReady(VOTERS);
      assertThat(persistently(() -> cluster.control("c").entities().sweep())).isFalse();
      assertThat(new Sweeper(Disk.REAL, cluster.parts("c").entitiesFolder()).list())
          .anyMatch(it -> it.startsWith(digest.substring(0, 16)));
    }
  }

  @Test
  void votersMakeTheTableThemselves() throws Exception {
    for (int deed = 0; deed < 150; deed++) {
      cluster.write("a", UUID.randomUUID().toString(), deed);
      cluster.write("d", UUID.randomUUID().toString(), deed);
    }
    persistently(() -> cluster.control("a").changeSettings(old -> old.withRules(List.of())));

    // The ids alone are 4,800 bytes for each voter.
    assertThat(cluster.completeRun("a").facts().traffic().byPhase().get("entities"))
        .isBetween(1L, 1000L);
    for (String voter : VOTERS) {
      assertThat(export(voter)).hasSize(150);
    }
  }

  @Test
  void aLinkStaysAsItWasWhileItsOfficeIsSilent() throws Exception {
    cluster.write("a", "one", 1);
    cluster.write("d", "other", 2);
    RunReport run = cluster.completeRun("a");
    Link link =
        read(
            "a",
            it ->
                new EntityLinks(it)
                    .put(pairOf(Set.of("a/one", "d/other")), "", new ShownRecords(it, List::of)));
    Links none = new Links(List.of());
    Links active = new Links(List.of(link.in(Link.State.ACTIVE)));
    LinkStates states =
        new LinkStates(cluster.control("a").entities().context(), run, Result.EMPTY, run.cutoffs());
    assertThat(states.changes(none, List.of(link))).isEqualTo(active.all());

    cluster.stop("d");

    assertThat(states.changes(none, List.of(link))).containsExactly(link);
    assertThat(states.changes(active, List.of())).isEmpty();
  }

  @Test
  void pairsGoOnWhileAFileOfVerdictsIsLost() throws Exception {
    firstNight();
    int[] judged = read("a", it -> it.result().clusters().get(1).records());
    read(
        "a",
        it ->
            new VerdictSubject(it, judged).judge(Verdict.Finding.DISTINCT, "Twins", Verdicts.ANY));
    // An erased note is filed at once.
    read(
        "a",
        it -> {
          it.verdicts().eraseNotes(judged, "root");
          return it;
        });
    TestCluster.await(
        "the verdicts are filed",
        () -> !cluster.control("a").verdicts().files().head().files().isEmpty());
    loseOnAllVoters(NodeContext::verdictsFolder);

    assertThat(cluster.completeRun("a").facts().notes().get(EntityPublisher.WHY_NONE))
        .contains("Run 2 has no entities", "verdicts/");
  }

  @Test
  void inALargeRunTheyMakeItBesideTheLeader() throws Exception {
    int pairs = 21_000;
    for (String office : List.of("a", "d")) {
      cluster.node(office).requireWritable();
      cluster
          .node(office)
          .store()
          .write(
              IntStream.range(0, pairs)
                  .mapToObj(
                      it -> Map.of("id", "deed-" + it, "x", "lot%d road%<d town%<d".formatted(it)))
                  .map(it -> Change.put(ValidRecord.parse(Json.bytes(it))))
                  .toList());
    }

    AtomicInteger calls = new AtomicInteger();
    cluster.network.intercept(
        (from, to, route) -> {
          calls.addAndGet(route.phase().equals("entities") && !from.equals(to) ? 1 : 0);
          return MemoryNetwork.Verdict.DELIVER;
        });

    // A copy of the table would take over 500,000 bytes.
    assertThat(cluster.completeRun("a").facts().traffic().byPhase().get("entities"))
        .isLessThan(5000L);
    assertThat(calls)
        .as("a head start, besides one call to each other voter")
        .hasValueGreaterThan(2);
    for (String voter : VOTERS) {
      assertThat(read(voter, Entities::of).list(ALL, new Window(0, 0)).total()).isEqualTo(pairs);
    }
  }

  private void firstNight() throws Exception {
    edit(2 * NAMES);
    cluster.completeRun("a");
    check();
    startFromAnExport();
  }

  private void startFromAnExport() throws Exception {
    replayed = export("a");
    cursor = read("a", it -> Entities.of(it).cursor());
  }

  private void night(boolean killLeader) throws Exception {
    String leader = cluster.leader();
    Sweeper files = new Sweeper(Disk.REAL, cluster.parts(pick(VOTERS)).entitiesFolder());
    Set<String> before = files.list();
    long run = cluster.startRun("d", Duration.ofMinutes(5));
    if (killLeader) {
      TestCluster.await(
          "a voter writes the run's entities", () -> !before.containsAll(files.list()));
      cluster.stop(leader);
      cluster.start(leader);
    }
    assertThat(cluster.awaitEnd("d", run).failure()).isNull();
    check();
    readFeed();
    assertThat(replayed).isEqualTo(model.entities());
  }

  private void check() throws Exception {
    Set<Set<String>> active =
        links.stream().filter(records.keySet()::containsAll).collect(Collectors.toSet());
    EntityModel.Graph graph =
        EntityModel.Graph.of(read("a", Review::result), this::holding, active);
    model.advance(graph, export("a"));
    assertThat(Collections.disjoint(lostIds, model.issued())).isTrue();
    for (String voter : VOTERS) {
      assertThat(export(voter)).isEqualTo(model.entities());
    }
    Entities entities = read(pick(VOTERS), Entities::of);
    for (String id : model.issued()) {
      Entities.Detail shown = entities.show(Serial.parse(id, ""), WHOLE);
      Set<String> expected = model.entities().getOrDefault(model.resolve(id), Set.of());
      assertThat(shown.entity().toString()).isEqualTo(model.resolve(id));
      assertThat(EntityModel.names(shown.records())).isEqualTo(expected);
      assertThat(shown.state()).isEqualTo(expected.isEmpty() ? "ended" : "live");
      graph.checkConflicts(expected, shown.conflicts(), 20);
    }
  }

  private void readFeed() throws Exception {
    for (boolean more = true; more; ) {
      Feed.Page page =
          read(pick(VOTERS), it -> Entities.changes(it, true, Optional.of(cursor.toString()), 4));
      page.items().forEach(it -> EntityModel.replay(it, replayed));
      cursor = page.cursor();
      more = page.more();
    }
  }

  /** Half of the writes keep what one rule compares, so its verdicts need the office's word. */
  private void edit(int count) throws Exception {
    for (int number : random.ints(count, 0, NAMES).toArray()) {
      RecordName name =
          new RecordName("abcd".substring(number % 4, number % 4 + 1), "record-" + number + "-");
      List<Integer> old = records.remove(EntityModel.name(name));
      Change change = Change.delete(name.id());
      if (random.nextInt(6) > 0) {
        List<Integer> values =
            List.of(
                old != null && random.nextBoolean() ? old.getFirst() : random.nextInt(18),
                random.nextInt(40));
        records.put(EntityModel.name(name), values);
        change =
            Change.put(
                ValidRecord.parse(
                    Json.bytes(
                        Map.of(
                            "id",
                            name.id(),
                            "x",
                            "lot%d road%<d".formatted(values.getFirst()),
                            "y",
                            "name%d town%<d".formatted(values.getLast())))));
      }
      persistently(
          () -> {
            cluster.node(name.office()).requireWritable();
            return name;
          });
      cluster.node(name.office()).store().write(List.of(change));
    }
  }

  private void judge() throws Exception {
    Result result = read("a", Review::result);
    for (int left = 4; left > 0; left--) {
      int[] cluster =
          result.clusters().get(1 + random.nextInt(result.clusters().count())).records();
      int[] judged =
          random.nextBoolean()
              ? cluster
              : new int[] {cluster[0], pick(result.partners(cluster[0])).record()};
      Verdict.Finding finding =
          pick(
              Arrays.asList(
                  Verdict.Finding.DISTINCT,
                  Verdict.Finding.DISTINCT,
                  Verdict.Finding.DISTINCT,
                  Verdict.Finding.DUPLICATE,
                  Verdict.Finding.UNSURE,
                  null));
      read(pick(VOTERS), it -> new VerdictSubject(it, judged).judge(finding, "", Verdicts.ANY));
      Set<String> names =
          Arrays.stream(judged)
              .mapToObj(it -> EntityModel.name(result, it))
              .collect(Collectors.toSet());
      verdicts.put(
          subject(result.records().rule(judged[0]), names),
          finding == null ? null : finding.name());
    }
  }

  private void link() throws Exception {
    if (!links.isEmpty() && random.nextInt(3) == 0) {
      Set<String> ends = pick(links);
      read(pick(VOTERS), it -> new EntityLinks(it).withdraw(pairOf(ends), Optional.empty()));
      links.remove(ends);
    }
    Set<String> ends = new TreeSet<>(List.of(pick(records.keySet()), pick(records.keySet())));
    if (ends.size() == 2) {
      read(
          pick(VOTERS),
          it -> new EntityLinks(it).put(pairOf(ends), "One owner", new ShownRecords(it, List::of)));
      links.add(ends);
    }
  }

  private void erase(String name) throws Exception {
    RecordName record = EntityModel.record(name);
    operator.awaitReady(VOTERS);
    ErasureReceipt receipt =
        persistently(
            () -> cluster.control("b").eraser().erase(record.office(), record.id(), "root"));
    // While a lost result is kept, nothing shows that its other files lack the record.
    assertThat(receipt.notReached().values())
        .allMatch(it -> it.matches("No voter has run .*|.* Delete \\S+/results/set-aside\\."));
    records.remove(name);
    links.removeIf(it -> it.contains(name));
    verdicts.keySet().removeIf(it -> it.values.containsKey(name));
    model.erase(name);
    for (String voter : VOTERS) {
      assertThat(export(voter)).isEqualTo(model.entities());
      for (File file :
          FileUtils.listFiles(
              cluster.parts(voter).entitiesFolder().toFile(), new String[] {"pages"}, true)) {
        assertThat(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1))
            .doesNotContain(record.id());
      }
    }
  }

  private void restoreAnOlderBackup() throws Exception {
    operator.backUp("b");
    EntityModel saved = model.copy();
    night(false);
    model.issued().stream().filter(it -> !saved.issued().contains(it)).forEach(lostIds::add);
    operator.emptyDataDisks(VOTERS);
    operator.restore("c");
    model = saved;
    assertThat(export("a")).isEqualTo(model.entities());
    assertThatThrownBy(this::readFeed).hasMessageContaining("Start again");
    startFromAnExport();
    // An office has seen the next run's number.
    assertThat(cluster.awaitEnd("d", cluster.startRun("d", Duration.ofMinutes(5))).failure())
        .isNotNull();
  }

  private void loseOnAllVoters(Function<NodeContext, Path> folder) throws Exception {
    VOTERS.forEach(cluster::stop);
    for (String voter : VOTERS) {
      Folders.delete(folder.apply(cluster.parts(voter)));
    }
    VOTERS.forEach(cluster::start);
  }

  private void nameRules(String suffix) throws Exception {
    List<Rule> rules =
        Stream.of("x", "y")
            .map(it -> new Rule(it + suffix, Map.of(), Map.of(), List.of(it), null, null, null))
            .toList();
    persistently(
        () ->
            cluster
                .control("a")
                .changeSettings(
                    old ->
                        new Settings(
                            old.match().withRules(rules), null, 3, old.deadlineSeconds())));
  }

  /** The verdicts whose records are as they were judged. */
  private Map<Set<String>, String> holding(String rule) {
    Map<Set<String>, String> holding = new HashMap<>();
    verdicts.forEach(
        (subject, finding) -> {
          Set<String> names = subject.values.keySet();
          if (finding != null
              && records.keySet().containsAll(names)
              && subject.equals(subject(rule, names))) {
            holding.put(names, finding);
          }
        });
    return holding;
  }

  private Judged subject(String rule, Set<String> names) {
    int field = rule.charAt(0) - 'x';
    return new Judged(
        field,
        names.stream().collect(Collectors.toMap(it -> it, it -> records.get(it).get(field))));
  }

  private Map<String, Set<String>> export(String voter) throws Exception {
    Entities entities = read(voter, Entities::of);
    Map<String, Set<String>> all = new HashMap<>();
    for (Entities.Row row : entities.list(ALL, WHOLE).items()) {
      assertThat(
              all.put(
                  row.entity().toString(),
                  EntityModel.names(entities.show(row.entity(), WHOLE).records())))
          .isNull();
    }
    return all;
  }

  private interface Reading<T> {
    T of(Review review) throws Exception;
  }

  private <T> T read(String voter, Reading<T> reading) throws Exception {
    return persistently(
        () ->
            reading.of(
                Review.of(
                    cluster.node(voter).openResult(OptionalLong.empty()),
                    cluster.control(voter),
                    AUDITOR)));
  }

  private static PairName pairOf(Set<String> ends) {
    List<RecordName> both = ends.stream().map(EntityModel::record).toList();
    return new PairName(
        both.getFirst().office(),
        both.getFirst().id(),
        both.getLast().office(),
        both.getLast().id(),
        Rule.NONE);
  }

  private <T> T pick(Collection<T> all) {
    return new ArrayList<>(all).get(random.nextInt(all.size()));
  }
}
