package nearjoin.cluster.resultstore;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import nearjoin.cluster.backup.BackupEntry;
import nearjoin.cluster.backup.SavedState;
import nearjoin.cluster.log.Attempt;
import nearjoin.cluster.log.ControlCodec;
import nearjoin.common.disk.Disk;
import nearjoin.common.identity.ClusterId;
import nearjoin.records.tokens.Rule;
import nearjoin.results.Deltas;
import nearjoin.results.ListedPair;
import nearjoin.results.ListedPairs;
import nearjoin.results.PairSink;
import nearjoin.results.RecordRef;
import nearjoin.results.ResultDelta;
import nearjoin.results.query.PairFormat;
import nearjoin.results.query.PairWriter;
import nearjoin.results.query.Result;
import nearjoin.verdicts.store.VerdictFilesTest;
import org.apache.commons.io.FileUtils;

/**
 * Times one voter's stores at the registry's size, on made-up pairs with UUID ids. The arguments
 * are an empty folder, the numbers of listed pairs and of verdicts, and a seed. With a cluster's id
 * as a fifth, it leaves a backup of just the state, with which a real voter can serve the folder.
 */
final class ResultsBenchmark {
  private static final List<String> OFFICES =
      IntStream.range(0, 600).mapToObj("office-%04d"::formatted).toList();
  private static final List<String> KINDS = List.of("deed", "owner", "parcel");
  private static final int PAIRS_IN_A_STEP = 950_000;
  private static final int STORM_MEMBERS = 50_000;

  private final Path folder;
  private final Random random;
  private final Deltas storm;
  private final LoneVoter voter;
  private final long[] positions = new long[OFFICES.size()];

  private ResultsBenchmark(Path folder, long seed) {
    this.folder = folder;
    random = new Random(seed);
    storm = new Deltas(seed);
    voter =
        new LoneVoter(
            LoneVoter.upgraded(Stream.concat(OFFICES.stream(), Deltas.offices().stream()).toList()),
            Disk.REAL,
            folder);
  }

  public static void main(String[] arguments) throws Exception {
    ResultsBenchmark bench =
        new ResultsBenchmark(Path.of(arguments[0]), Long.parseLong(arguments[3]));
    bench.fill(Integer.parseInt(arguments[1]));
    bench.judge(Integer.parseInt(arguments[2]));
    for (int night = 0; night < 4; night++) {
      bench.night("400,000 pairs", 320_000, 80_000, 0);
    }
    bench.night("400,000 pairs, and 500 members in each storm", 320_000, 80_000, 500);
    for (int night = 0; night < 10; night++) {
      bench.night("300 pairs", 240, 60, 0);
    }
    bench.read();
    if (arguments.length > 4) {
      bench.saveState(new ClusterId(HexFormat.fromHexDigitsToLong(arguments[4])));
    }
  }

  private void fill(int pairs) throws Exception {
    voter.sweep();
    long start = System.nanoTime();
    List<ResultDelta.BlockChange> blocks =
        List.of(storm.copies(STORM_MEMBERS, 7), storm.copies(STORM_MEMBERS, 0));
    for (int done = 0; done < pairs; done += PAIRS_IN_A_STEP) {
      voter.publish(
          new ResultDelta(
              false,
              Set.of(),
              Map.of(),
              lonePairs(Math.min(PAIRS_IN_A_STEP, pairs - done)),
              done == 0 ? blocks : List.of()));
    }
    System.out.printf(
        "filled in %.0f s: %,d bytes%n", secondsSince(start), FileUtils.sizeOf(folder.toFile()));
  }

  private void judge(int verdicts) throws Exception {
    long start = System.nanoTime();
    VerdictFilesTest.judgeEvenly(voter, verdicts);

    System.out.printf(
        "%,d verdicts in %.0f s: %,d bytes%n",
        verdicts, secondsSince(start), FileUtils.sizeOf(folder.resolve("verdicts").toFile()));
  }

  /** A tenth of the new pairs have a record that is in a pair already. */
  private void night(String name, int added, int removed, int members) throws Exception {
    Result base = voter.latest().result();
    Map<String, SortedSet<Long>> dying = new HashMap<>();
    Stream.generate(() -> anyRecord(base))
        .limit(removed)
        .forEach(it -> dying.computeIfAbsent(it.office(), _ -> new TreeSet<>()).add(it.sequence()));
    Map<String, long[]> dead = new HashMap<>();
    dying.forEach(
        (office, sequences) ->
            dead.put(office, sequences.stream().mapToLong(Long::longValue).toArray()));
    ListedPairs pairs = pairs(added, () -> random.nextInt(10) == 0 ? anyRecord(base) : record());
    List<ResultDelta.BlockChange> growth =
        members == 0
            ? List.of()
            : List.of(storm.copies(members, 7, 0), storm.copies(members, 0, 1));
    ResultDelta delta = new ResultDelta(false, Set.of(), dead, pairs, growth);

    Set<File> before = Set.copyOf(FileUtils.listFiles(folder.toFile(), null, true));
    Attempt attempt = voter.begin();
    long start = System.nanoTime();
    long cpu = cpuNanos();
    Result result =
        voter
            .publisher
            .prepare(
                voter.log.read(it -> it.runs().report(attempt.run())),
                voter.publisher.base(),
                Map.of(Rule.NONE, delta))
            .result();
    System.out.printf(
        "night of %s: %.2f s, %.2f s of CPU, ",
        name, secondsSince(start), (cpuNanos() - cpu) / 1e9);
    long written =
        FileUtils.listFiles(folder.toFile(), null, true).stream()
            .filter(it -> !before.contains(it))
            .mapToLong(File::length)
            .sum();
    System.out.printf("%,d bytes written, %d segments%n", written, result.segments().all().size());
    voter.logPublication(attempt, result.digest());
    voter.sweep();
  }

  private void read() throws Exception {
    Result result = voter.latest().result();
    for (int round = 0; round < 3; round++) {
      long[] pairs = new long[1];
      long start = System.nanoTime();
      long cpu = cpuNanos();
      Consumer<PairSink> listed =
          sink ->
              result
                  .segments()
                  .all()
                  .forEach(
                      it ->
                          it.forEachListed(
                              it.live().toBitSet(),
                              (a, b, overlap, union) -> {
                                pairs[0]++;
                                sink.accept(a, b, overlap, union);
                              }));
      PairWriter.write(result, listed, PairFormat.CSV, OutputStream.nullOutputStream());
      System.out.printf(
          "CSV of %,d listed pairs: %.1f million a second, %.0f s of CPU%n",
          pairs[0], pairs[0] / 1e6 / secondsSince(start), (cpuNanos() - cpu) / 1e9);
    }
    long start = System.nanoTime();
    PairWriter.write(result, result::forEachPair, PairFormat.CSV, OutputStream.nullOutputStream());
    long all = result.summary().pairs();
    System.out.printf(
        "CSV of all %,d pairs: %.1f million a second%n", all, all / 1e6 / secondsSince(start));
  }

  private void saveState(ClusterId cluster) throws IOException {
    try (ZipOutputStream zip =
        new ZipOutputStream(Files.newOutputStream(folder.resolve("state.zip")))) {
      zip.putNextEntry(new ZipEntry(BackupEntry.STATE.name()));
      zip.write(new SavedState(cluster, voter.log.read(ControlCodec::encode)).encode());
    }
  }

  private ListedPairs lonePairs(int count) {
    return pairs(count, this::record);
  }

  private ListedPairs pairs(int count, Supplier<RecordRef> partner) {
    List<ListedPair> pairs = new ArrayList<>();
    while (pairs.size() < count) {
      int union = 60 + random.nextInt(30);
      ListedPair pair =
          new ListedPair(record(), partner.get(), union - random.nextInt(union / 5), union);
      if (!pair.a().office().equals(pair.b().office())) {
        pairs.add(pair);
      }
    }
    return ListedPair.inColumns(pairs);
  }

  /** Of any cluster but the storm's. */
  private RecordRef anyRecord(Result result) {
    int number = 1 + random.nextInt(result.clusters().count());
    return result.clusters().size(number) > 1000
        ? anyRecord(result)
        : result.records().ref(result.clusters().get(number).records()[0]);
  }

  private RecordRef record() {
    int office = (int) (OFFICES.size() * Math.pow(random.nextDouble(), 2));
    positions[office] += 1 + random.nextInt(40);
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    return new RecordRef(
        OFFICES.get(office), positions[office], id, KINDS.get(random.nextInt(KINDS.size())));
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
