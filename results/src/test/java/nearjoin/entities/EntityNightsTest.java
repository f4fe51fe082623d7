package nearjoin.entities;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.records.tokens.Rule;
import nearjoin.records.tokens.Threshold;
import nearjoin.results.Blocks;
import nearjoin.results.ListedPair;
import nearjoin.results.ListedPairs;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.format.PagedFile;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;
import nearjoin.results.update.NightBefore;
import nearjoin.results.update.RecordRemoval;
import nearjoin.results.update.ResultUpdate;
import nearjoin.results.update.UpdateOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random nights of listed pairs and blocks under up to three rules, in segments and batches so
 * small that each night is cut and compacted. {@code -Dentity.seeds=200} runs more.
 */
class EntityNightsTest {
  private static final int NAMES = 160;
  private static final List<String> PIVOT =
      IntStream.range(0, 12).mapToObj(it -> "P" + it).toList();

  private final Map<String, RecordRef> live = new TreeMap<>();
  private final Map<String, Map<Set<String>, String>> verdicts = new HashMap<>();
  private final Set<Set<String>> links = new LinkedHashSet<>();
  private final Map<String, PagedFile> files = new ConcurrentHashMap<>();
  private final EntityModel model = new EntityModel();
  private final Map<String, Set<String>> replayed = new HashMap<>();
  private final Set<EntityChange.Kind> kinds = EnumSet.noneOf(EntityChange.Kind.class);
  private Random random;
  private Result result = Result.EMPTY;
  private EntityTable table = EntityTable.EMPTY;
  private Serial cursor;
  private long sequence;
  private int upgradedFrom;
  private List<Integer> batchBytes = List.of(3_000, 40_000);

  static IntStream seeds() {
    // In the last, an erased id is written again, and joins another entity at once.
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("entity.seeds", 6)), IntStream.of(34));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void entitiesAndTheirFeedFollowTheModel(int seed) throws Exception {
    random = new Random(seed);
    List<String> rules =
        seed % 3 == 0 ? List.of(Rule.NONE) : List.of("x", "y", "z").subList(0, 1 + seed % 3);
    for (int run = 1; run <= 50; run++) {
      Result base = result;
      judge();
      write(rules, run == 1 ? NAMES : random.nextInt(3) * 8);
      publish(run, base, changeLinks());
      check();
      if (random.nextInt(3) == 0) {
        erase(run, pick(live.keySet()));
      }
      if (run % 3 == 0) {
        readFeed();
      }
    }
    assertThat(kinds).containsExactlyInAnyOrder(EntityChange.Kind.values());
    assertThatThrownBy(() -> feed().after(new Serial(7, 1, 0), 1))
        .hasMessageContaining("Start again");
  }

  @Test
  void erasedIdsLeaveTheirEntitiesBeforeTheyJoinOthers() throws Exception {
    eraseManyAndWriteThemAgain(1 << 20);
  }

  @Test
  void alsoIfThoseEntitiesFillSeveralBatches() throws Exception {
    eraseManyAndWriteThemAgain(3_000);
  }

  @Test
  void anUpgradeLeavesTheOrderOfEarlierChanges() throws Exception {
    random = new Random(1);
    batchBytes = List.of(3_000);
    upgradedFrom = 3;
    List<EntityChange> earlier = List.of();
    for (int run = 1; run <= 4; run++) {
      Result base = result;
      write(List.of(Rule.NONE), NAMES);
      publish(run, base, List.of());
      List<EntityChange> all = feed().after(cursor, Long.MAX_VALUE).items();
      assertThat(all.subList(0, earlier.size())).isEqualTo(earlier);
      earlier = all;
    }
    readFeed();
  }

  private void eraseManyAndWriteThemAgain(int bytes) throws InterruptedException {
    random = new Random(1);
    batchBytes = List.of(bytes);
    for (int run = 1; run <= 10; run++) {
      Result base = result;
      write(List.of(Rule.NONE), NAMES);
      publish(run, base, List.of());
      check();
      readFeed();
      for (int left = 30; left > 0; left--) {
        erase(run, pick(live.keySet()));
      }
    }
  }

  private void write(List<String> rules, int count) {
    Map<String, TreeSet<Long>> dead = new TreeMap<>();
    List<Integer> written = new ArrayList<>();
    for (int number : random.ints(count, 0, NAMES).distinct().toArray()) {
      RecordName name = EntityModel.record(name(number));
      Optional.ofNullable(live.remove(name(number)))
          .ifPresent(
              it -> dead.computeIfAbsent(it.office(), _ -> new TreeSet<>()).add(it.sequence()));
      if (random.nextInt(6) > 0) {
        live.put(name(number), new RecordRef(name.office(), ++sequence, name.id(), "deed"));
        written.add(number);
      }
    }
    Map<String, long[]> versions = new TreeMap<>();
    dead.forEach((office, all) -> versions.put(office, all.stream().mapToLong(it -> it).toArray()));
    SequencedMap<String, Result> byRule = new LinkedHashMap<>();
    for (String rule : rules) {
      Result base = result.ofRule(rule);
      ResultDelta delta =
          new ResultDelta(
              false, Set.of(), versions, pairs(written, rules.size()), blocks(written, base));
      UpdateOptions small =
          new UpdateOptions(
              Threshold.DEFAULT,
              false,
              base.segments().manifest().generation(),
              40,
              true,
              false,
              UpdateOptions.Version.DIGESTS);
      byRule.put(
          rule,
          ResultUpdate.prepare(base, delta, small, NightBefore.of(base), PagedFile::inMemory)
              .result());
    }
    result = Result.of(byRule);
  }

  private ListedPairs pairs(List<Integer> written, int rules) {
    List<ListedPair> pairs = new ArrayList<>();
    for (int number : written) {
      for (int step : List.of(-3, -2, -1, 1, 2, 3)) {
        RecordRef other = live.get(name(number + step));
        if (other != null && random.nextInt(2 + 2 * rules) == 0) {
          pairs.add(new ListedPair(live.get(name(number)), other, 9, 10));
        }
      }
    }
    return ListedPair.inColumns(pairs);
  }

  /** The first names are of one block, in which some are pairs and some are not. */
  private List<ResultDelta.BlockChange> blocks(List<Integer> written, Result base) {
    List<ResultDelta.Member> members =
        written.stream()
            .filter(it -> it < 14)
            .map(
                it ->
                    new ResultDelta.Member(
                        live.get(name(it)),
                        random.ints(2, 0, 9).sorted().distinct().toArray(),
                        List.of()))
            .toList();
    List<Integer> known =
        live.values().stream()
            .map(it -> base.blocks().blockOf(it.office(), it.sequence()))
            .filter(it -> it != Blocks.NONE)
            .distinct()
            .toList();
    return members.isEmpty()
        ? List.of()
        : List.of(new ResultDelta.BlockChange(known, PIVOT, members));
  }

  private void judge() {
    for (int left = random.nextInt(8); left > 0; left--) {
      String rule = pick(result.rules());
      Set<Set<String>> pairs = EntityModel.pairsOf(result.ofRule(rule));
      if (!pairs.isEmpty()) {
        said(rule)
            .compute(
                pick(random.nextBoolean() ? pairs : EntityModel.groups(pairs)),
                (_, _) -> pick(Arrays.asList("DISTINCT", "DISTINCT", "DUPLICATE", null)));
      }
    }
  }

  private synchronized Map<Set<String>, String> said(String rule) {
    return verdicts.computeIfAbsent(rule, _ -> new HashMap<>());
  }

  private List<Link> changeLinks() {
    List<Link> changes = new ArrayList<>();
    if (!links.isEmpty() && random.nextInt(3) == 0) {
      Set<String> ends = pick(links);
      links.remove(ends);
      changes.add(link(ends, Link.State.WITHDRAWN));
    }
    int number = random.nextInt(NAMES);
    Set<String> ends = Set.of(name(number), name(number + 1 + random.nextInt(9)));
    if (random.nextBoolean() && links.add(ends)) {
      changes.add(link(ends, Link.State.ACTIVE));
    }
    return changes;
  }

  private void publish(int run, Result base, List<Link> changes) throws InterruptedException {
    Decision decision =
        Decision.open(
            PagedFile.inMemory(Decision.of(table, result, this::exclusions, changes).encode()));
    Recipe recipe =
        new Recipe(
            run,
            7,
            null,
            null,
            result.digest(),
            null,
            0,
            pick(batchBytes),
            run - 4,
            run >= upgradedFrom ? true : null);
    Optional<Result> usable =
        Optional.of(base)
            .filter(it -> random.nextInt(10) > 0 && EntityUpdate.hasTheJudgedClusters(table, it));
    String elsewhere =
        new EntityUpdate(recipe, table, PagedFile::inMemory)
            .apply(usable, result, decision)
            .digest();
    table = new EntityUpdate(recipe, table, this::save).apply(usable, result, decision);
    assertThat(table.digest()).isEqualTo(elsewhere);
    cursor = cursor == null ? feed().startOfRun() : cursor;
  }

  private Exclusions exclusions(LiveSegment segment) {
    Exclusions.Builder marks = new Exclusions.Builder();
    IntFunction<String> name = it -> EntityModel.name(result, segment.firstRecord() + it);
    Function<int[], Set<String>> names =
        records -> Arrays.stream(records).mapToObj(name).collect(Collectors.toSet());
    Function<int[], String> verdict = names.andThen(said(segment.rule())::get);
    BitSet distinct = new BitSet();
    for (int cluster : segment.live().toBitSet().stream().toArray()) {
      int[] members = segment.clusters().members(cluster);
      List<Set<String>> parts =
          EntityModel.distinctParts(names.apply(members), said(segment.rule()));
      distinct.set(cluster, !parts.isEmpty());
      if ("DISTINCT".equals(verdict.apply(members))) {
        marks.distinctCluster(cluster);
      } else {
        parts.forEach(
            part ->
                marks.distinctPart(
                    parts.indexOf(part),
                    Arrays.stream(members).filter(it -> part.contains(name.apply(it))).toArray()));
      }
    }
    result.forEachPair(
        (first, second, _, _) -> {
          int a = first - segment.firstRecord();
          int b = second - segment.firstRecord();
          if (segment.has(first) && segment.clusters().size(segment.clusters().of(a)) > 2) {
            String own = verdict.apply(new int[] {a, b});
            if ("DISTINCT".equals(own)) {
              marks.distinctPair(a, b);
            } else if (own != null && distinct.get(segment.clusters().of(a))) {
              marks.sparedPair(a, b);
            }
          }
        });
    return marks.build();
  }

  private void check() {
    EntityModel.Graph graph = EntityModel.Graph.of(result, this::said, links);
    model.advance(graph, export());
    EntityModel.Graph seen = graph.seenFrom("b");
    Set<String> shown = seen.edges().stream().flatMap(Set::stream).collect(Collectors.toSet());
    new EntitySet(table)
        .from(0)
        .forEachRemaining(
            entity -> {
              Set<String> records = EntityModel.names(entity.records());
              assertThat(entity.records()).isSorted();
              assertThat(table.of(entity.records().getLast())).contains(entity);
              assertThat(entity.isInConflict()).isEqualTo(!graph.conflictsAmong(records).isEmpty());
              graph.checkConflicts(
                  records,
                  new EntityGraphs(table, result, _ -> true).of(entity, _ -> {}).conflicts(3),
                  3);
              EntityGraph limited =
                  new EntityGraphs(table, result, "b"::equals).of(entity, _ -> {});
              records.retainAll(shown);
              assertThat(EntityModel.names(limited.records())).isEqualTo(records);
              seen.checkConflicts(records, limited.conflicts(3), 3);
            });
    model
        .issued()
        .forEach(
            id ->
                assertThat(table.resolve(Serial.parse(id, "")).toString())
                    .isEqualTo(model.resolve(id)));
  }

  private void erase(int run, String name) throws InterruptedException {
    RecordName record = EntityModel.record(name);
    live.remove(name);
    links.removeIf(it -> it.contains(name));
    model.erase(name);
    result = RecordRemoval.of(result, record.office(), record.id(), PagedFile::inMemory);
    table =
        new EntityTable(
            files.get(
                new EntityErasure(record, run, null, this::open, this::save)
                    .from(table, Optional.empty())),
            files);
    assertThat(EntityErasure.names(table, record, this::open)).isFalse();
    assertThat(export()).isEqualTo(model.entities());
  }

  /** The reader knows of no erasure, and so keeps such a record until the next run. */
  private void readFeed() throws InterruptedException {
    for (boolean more = true; more; ) {
      Feed.Page page = feed().after(cursor, 1 + random.nextInt(9));
      for (EntityChange change : page.items()) {
        EntityModel.replay(change, replayed);
        assertThat(replayed.values().stream().flatMap(Set::stream))
            .as("after %s", change)
            .doesNotHaveDuplicates();
      }
      page.items().forEach(it -> kinds.add(it.kind()));
      cursor = page.cursor();
      more = page.more();
    }
    if (table.manifest().stale().isEmpty()) {
      assertThat(replayed).isEqualTo(export());
    }
  }

  private Map<String, Set<String>> export() {
    Map<String, Set<String>> all = new HashMap<>();
    new EntitySet(table)
        .from(0)
        .forEachRemaining(
            it ->
                assertThat(all.put(it.id().toString(), EntityModel.names(it.records()))).isNull());
    return all;
  }

  private Feed feed() {
    return new Feed(table, this::open, _ -> true);
  }

  private Optional<PagedFile> open(String digest) {
    return Optional.of(files.get(digest));
  }

  private PagedFile save(byte[] content) {
    PagedFile file = PagedFile.inMemory(content);
    files.put(file.digest(), file);
    return file;
  }

  private <T> T pick(Collection<T> all) {
    return new ArrayList<>(all).get(random.nextInt(all.size()));
  }

  private static Link link(Set<String> ends, Link.State state) {
    List<RecordName> both = ends.stream().map(EntityModel::record).toList();
    return new Link(Link.Ends.of(both.getFirst(), both.getLast()), "ada", Instant.EPOCH, "", state);
  }

  private static String name(int number) {
    return "abcd".charAt(Math.floorMod(number, 4)) + "/" + Math.floorDiv(number, 4);
  }
}
