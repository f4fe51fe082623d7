package nearjoin.join.signatures.cell;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.cell.storage.Segments;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Registry;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.Threshold;
import nearjoin.records.tokens.Tokeniser;

/**
 * Times the owner's join on one cell that holds a whole generated registry.
 *
 * <pre>
 * build FOLDER PROFILE RECORDS [NOTICE_WORDS [STEP]]   signs day 0 and day 1
 * grow FOLDER SOURCE_FOLDER RECORDS                   redraws a built cell, 40 times as fast
 * crowd FOLDER SHAPE RECORDS                          writes one of {@link CrowdShapes}
 * first FOLDER [TIMES]                                 joins day 0 with itself
 * night FOLDER [TIMES]                                 joins day 1 with both
 * connect FOLDER [TIMES]                               connects the crowds of day 0
 * </pre>
 */
public final class OwnerJoinBenchmark {
  static final int OFFICES = 100;
  private static final int BATCH = 1 << 11;
  private static final int CROWD_LIMIT = Integer.getInteger("crowdLimit", 1);

  private static final int LOCAL_RANKS = Integer.getInteger("localRanks", 1 << 14);
  private static final MatchSettings SETTINGS =
      new MatchSettings(
          Threshold.parse(System.getProperty("threshold", "0.8")),
          System.getProperty("tokeniser", MatchSettings.DEFAULT.tokeniser()),
          List.of());

  private OwnerJoinBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Path.of(args[1]);
    if (args[0].equals("build")) {
      Profile profile = Profile.valueOf(args[2].toUpperCase(Locale.ROOT));
      int notice = args.length > 4 ? Integer.parseInt(args[4]) : 0;
      WorkloadSpec spec = WorkloadSpec.of(Long.parseLong(args[3]), OFFICES, profile, 1);
      spec = spec.withStormSize(Integer.getInteger("storm", spec.stormSize()));
      spec = spec.withDays(List.of(notice > 0 ? DayKind.NOTICE : DayKind.ORDINARY));
      Workload workload = new Workload(notice > 0 ? spec.withNoticeWords(notice) : spec);
      build(folder, workload, args.length > 5 ? Integer.parseInt(args[5]) : 0);
    } else if (args[0].equals("crowd")) {
      SignatureTable store = open(Files.createDirectories(folder), new byte[0]);
      CrowdShapes.valueOf(args[2].toUpperCase(Locale.ROOT))
          .write(Integer.parseInt(args[3]), store::add);
      Files.write(folder.resolve("first"), store.checkpoint());
    } else if (args[0].equals("grow")) {
      grow(folder, folder.resolveSibling(args[2]), Long.parseLong(args[3]));
    } else {
      for (int left = args.length > 2 ? Integer.parseInt(args[2]) : 1; left > 0; left--) {
        time(folder, args[0]);
      }
    }
  }

  private static void build(Path folder, Workload workload, int step)
      throws IOException, InterruptedException {
    Plan plan = learn(workload);
    Segments store = Tables.segments(Files.createDirectories(folder), new byte[0]);
    for (int day = 0; day <= 1; day++) {
      for (int office = 0; office < OFFICES; office++) {
        add(store, workload, plan, office, day, step);
      }
      Files.write(folder.resolve(day == 0 ? "first" : "night"), store.checkpoint());
      store.markJoined();
    }
    System.out.printf(
        "%,d signatures in %,d bytes; %d ranks are local%n",
        store.liveCount(), store.diskBytes(), plan.order().localRanks());
  }

  private static SignatureTable open(Path folder, byte[] checkpoint) {
    return Tables.open(folder, SETTINGS.threshold(), checkpoint, Tuning.usual(LOCAL_RANKS));
  }

  /** Every sixteenth of day 0, whose places begin at 0 in each office. */
  private static long[] sampleOf(SignatureTable table) {
    return IntStream.range(0, OFFICES)
        .mapToObj(
            office ->
                LongStream.iterate(SignatureId.of(office, 0), id -> id + 16)
                    .takeWhile(id -> table.roughLengths(new long[] {id})[0] > 0))
        .flatMapToLong(ids -> ids)
        .toArray();
  }

  private static void grow(Path folder, Path source, long records) throws IOException {
    SignatureTable built = open(source, Files.readAllBytes(source.resolve("first")));
    RedrawnSignatures signatures = new RedrawnSignatures(built, sampleOf(built), LOCAL_RANKS);
    Segments store = Tables.segments(Files.createDirectories(folder), new byte[0]);
    for (int day = 0; day <= 1; day++) {
      for (int office = 0; office < OFFICES; office++) {
        long count =
            signatures.shareOf(
                office, day == 0 ? records : Long.getLong("newRecords", records / 80));
        long first = SignatureId.of(office, (long) day << 32);
        LongStream.range(0, Math.ceilDiv(count, 8 * BATCH))
            .parallel()
            .mapToObj(
                i ->
                    LongStream.range(
                            first + i * 8 * BATCH, first + Math.min(count, (i + 1) * 8 * BATCH))
                        .toArray())
            .map(ids -> Map.entry(ids, signatures.of(ids)))
            .forEachOrdered(batch -> store.add(batch.getKey(), batch.getValue()));
      }
      Files.write(folder.resolve(day == 0 ? "first" : "night"), store.checkpoint());
      store.markJoined();
    }
  }

  /**
   * A plan for {@code -DplanRecords}, if that is more, since a larger registry gets finer ranks.
   */
  static Plan learn(Workload workload) throws InterruptedException {
    long scale = Math.max(1, Long.getLong("planRecords", 0) / workload.spec().records());
    SortedMap<String, List<byte[]>> some = new TreeMap<>();
    for (int office = 0; office < OFFICES; office++) {
      some.put(workload.offices().get(office), new RepeatedRecords(workload, office, scale));
    }
    Registry registry = new Registry(SETTINGS, some);
    return registry.learn(registry.candidates(10_000_000).subList(0, 1));
  }

  private static void add(
      Segments store, Workload workload, Plan plan, int office, int day, int step) {
    int[] indexes = workload.writtenIndexes(office, day).toArray();
    long[] next = {SignatureId.of(office, (long) day << 32)};
    IntStream.range(0, Math.ceilDiv(indexes.length, BATCH))
        .parallel()
        .mapToObj(
            batch -> {
              Tokeniser tokeniser = new Tokeniser(plan.settings());
              Signer signer = plan.signer();
              SignatureList signatures = new SignatureList();
              int from = batch * BATCH;
              for (int i = from; i < Math.min(indexes.length, from + BATCH); i++) {
                byte[] fields = workload.record(office, indexes[i], day).fieldsJson();
                signer.sign(tokeniser.tokenise(fields), step, signatures);
              }
              return signatures;
            })
        .forEachOrdered(
            batch ->
                store.add(LongStream.range(next[0], next[0] += batch.count()).toArray(), batch));
  }

  private static void report(double done, long began) {
    System.err.printf("%.2f%% after %.1f s%n", 100 * done, (System.nanoTime() - began) / 1e9);
  }

  private static void time(Path folder, String what) throws IOException, InterruptedException {
    byte[] checkpoint = Files.readAllBytes(folder.resolve(what.equals("night") ? what : "first"));
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    SignatureTable table = open(folder, checkpoint);
    long fresh = table.newCount();
    long[] crowded =
        what.equals("connect") ? Tables.joinNew(table, CROWD_LIMIT).newlyCrowded() : null;
    long began = System.nanoTime();
    long cpu = system.getProcessCpuTime();
    JoinOutput output =
        crowded == null
            ? Tables.joinNew(table, CROWD_LIMIT, _ -> true, done -> report(done, began))
            : new JoinOutput(table.connectCrowded(crowded, new long[0], Tables.AMPLE), crowded);
    System.out.printf(
        "%s: %,d new of %,d: %.2f s, %.2f us of CPU each; %,d pairs (hash %08x), %,d crowded%n",
        what,
        fresh,
        table.count(),
        (System.nanoTime() - began) / 1e9,
        (system.getProcessCpuTime() - cpu) / 1e3 / table.count(),
        output.pairs().length / 2,
        Arrays.hashCode(output.pairs()),
        output.newlyCrowded().length);
  }
}
