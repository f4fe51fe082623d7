package nearjoin.cluster.entities;

import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.resultstore.LoneVoter;
import nearjoin.common.disk.Disk;
import nearjoin.entities.EntityGraphs;
import nearjoin.entities.EntitySet;
import nearjoin.entities.EntityTable;
import nearjoin.entities.Serial;
import nearjoin.records.tokens.Rule;
import nearjoin.results.ListedPair;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.Clusters;
import nearjoin.results.query.Result;
import nearjoin.verdicts.VerdictWriter;
import nearjoin.verdicts.model.RunSubjects;
import nearjoin.verdicts.model.Verdict;
import nearjoin.verdicts.store.VerdictFilesTest;
import org.apache.commons.io.FileUtils;

/**
 * Times the entities of one voter's publications, on made-up pairs with UUID ids at 600 offices.
 * The arguments are an empty folder, the numbers of pairs, of rules and of verdicts, and a seed.
 * Each rule has four in five of the same pairs.
 */
final class EntitiesBenchmark {
  private static final List<String> OFFICES =
      IntStream.range(0, 600).mapToObj("office-%04d"::formatted).toList();
  private static final int PAIRS_IN_A_STEP = 950_000;

  private final Random random;
  private final List<String> rules;
  private final LoneVoter voter;
  private final long[] positions = new long[OFFICES.size()];

  private EntitiesBenchmark(Path folder, int ruleCount, long seed) {
    random = new Random(seed);
    rules = IntStream.range(0, ruleCount).mapToObj(it -> "rule" + it).toList();
    voter = new LoneVoter(LoneVoter.upgraded(OFFICES), Disk.REAL, folder);
    List<Rule> all =
        rules.stream().map(it -> new Rule(it, Map.of(), Map.of(), null, null, null, null)).toList();
    voter.log.append(
        new Entry.ChangeSettings(null, voter.log.read(LogState::settings).withRules(all), 0));
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    EntitiesBenchmark bench =
        new EntitiesBenchmark(folder, Integer.parseInt(arguments[2]), Long.parseLong(arguments[4]));
    bench.voter.sweep();
    bench.voter.entities.sweep();
    Result result = Result.EMPTY;
    while (result.summary().pairs() < Long.parseLong(arguments[1])) {
      result = bench.night(Result.EMPTY, PAIRS_IN_A_STEP, 0);
    }
    System.out.printf(
        "%n%,d pairs in %,d bytes, and their entities in %,d%n",
        result.summary().pairs(),
        FileUtils.sizeOf(folder.resolve("results").toFile()),
        FileUtils.sizeOf(folder.resolve("entities").toFile()));
    double copies = Math.max(1, 0.8 * bench.rules.size());
    for (int night = 0; night < 12; night++) {
      bench.judge(night == 3 ? Integer.parseInt(arguments[3]) : 0);
      int changed = night < 10 ? 400_000 : 300;
      System.out.printf("%n%,d changed: ", changed);
      result = bench.night(result, (int) (0.8 * changed / copies), (int) (0.2 * changed / copies));
    }
    bench.read();
  }

  /** A tenth of the new pairs have a record that is in one of the base already. */
  private Result night(Result base, int added, int removed) throws InterruptedException {
    Map<String, SortedSet<Long>> dying = new HashMap<>();
    Stream.generate(() -> anyRecord(base))
        .limit(removed)
        .forEach(it -> dying.computeIfAbsent(it.office(), _ -> new TreeSet<>()).add(it.sequence()));
    Map<String, long[]> dead = new HashMap<>();
    dying.forEach(
        (office, sequences) -> dead.put(office, sequences.stream().mapToLong(it -> it).toArray()));
    List<ListedPair> pairs =
        Stream.generate(
                () ->
                    new ListedPair(
                        record(),
                        removed > 0 && random.nextInt(10) == 0 ? anyRecord(base) : record(),
                        70,
                        80))
            .filter(it -> !it.a().office().equals(it.b().office()))
            .limit(added)
            .toList();
    Map<String, ResultDelta> deltas = new HashMap<>();
    for (String rule : rules) {
      List<ListedPair> own =
          pairs.stream().filter(_ -> rules.size() == 1 || random.nextInt(5) > 0).toList();
      deltas.put(
          rule, new ResultDelta(false, Set.of(), dead, ListedPair.inColumns(own), List.of()));
    }
    return voter.publishWithEntities(deltas);
  }

  /** Judges so many clusters distinct, and indexes that as a voter does in the background. */
  private void judge(int count) throws InterruptedException {
    RunSubjects run = voter.latest();
    Clusters clusters = run.result().clusters();
    Verdict verdict =
        new Verdict(Verdict.Finding.DISTINCT, "", "ada", Instant.now(), run.number(), null);
    for (int done = 0; done < count; done += 10_000) {
      Stream<int[]> some =
          IntStream.range(done, Math.min(count, done + 10_000))
              .mapToObj(it -> clusters.get(1 + (long) it * (clusters.count() / count)).records());
      new VerdictWriter(voter.verdicts, run).putAll(some, verdict, VerdictWriter.ANY);
      VerdictFilesTest.flush(voter);
    }
    if (count > 0) {
      var _ = VerdictFilesTest.reader(voter).index();
    }
  }

  private void read() throws InterruptedException {
    long start = System.nanoTime();
    EntityTable table = voter.entities.latest().orElseThrow();
    EntitySet all = new EntitySet(table);
    Serial id = all.from(all.count() / 2).next().id();
    int records =
        new EntityGraphs(table, voter.latest().result(), _ -> true)
            .of(table.find(id).orElseThrow(), _ -> {})
            .records()
            .size();
    System.out.printf(
        "%nlisted %,d entities and showed one of %d records in %.2f s%n",
        all.count(), records, (System.nanoTime() - start) / 1e9);
  }

  private RecordRef anyRecord(Result result) {
    return result
        .records()
        .ref(result.clusters().get(1 + random.nextInt(result.clusters().count())).records()[0]);
  }

  private RecordRef record() {
    int office = (int) (OFFICES.size() * Math.pow(random.nextDouble(), 2));
    positions[office] += 1 + random.nextInt(40);
    return new RecordRef(
        OFFICES.get(office),
        positions[office],
        new UUID(random.nextLong(), random.nextLong()).toString(),
        "deed");
  }
}
