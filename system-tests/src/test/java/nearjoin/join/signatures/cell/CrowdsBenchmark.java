package nearjoin.join.signatures.cell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static nearjoin.join.signatures.cell.OwnerJoinBenchmark.OFFICES;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.join.signatures.cell.search.Tuning;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.plan.Signer;
import nearjoin.join.signatures.signature.SignatureId;
import nearjoin.join.signatures.signature.SignatureList;
import nearjoin.lab.workload.DayKind;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.Tokeniser;

/**
 * Times all steps of an owner's join, in a cell of which a share is crowded.
 *
 * <pre>
 * FOLDER PROFILE RECORDS PERCENT CLAUSES WORDS [TIMES]
 * </pre>
 *
 * <p>That share of the records has one of so many clauses, of words that the plan has never seen.
 * With no clauses, it has a copy in another office instead. The first run is made if the folder
 * lacks it, and then the night.
 */
public final class CrowdsBenchmark {
  private static final int BATCH = 1 << 11;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private final Path folder;
  private final Workload workload;
  private final int percent;
  private final int clauses;
  private final int words;
  private final Plan plan;

  /** By day and office. A signature's place is its day times 2^32, plus its position here. */
  private final int[][][] indexes = new int[2][OFFICES][];

  private CrowdsBenchmark(String[] args) throws InterruptedException {
    folder = Path.of(args[0]);
    Profile profile = Profile.valueOf(args[1].toUpperCase(Locale.ROOT));
    WorkloadSpec spec = WorkloadSpec.of(Long.parseLong(args[2]), OFFICES, profile, 1);
    workload = new Workload(spec.withDays(List.of(DayKind.ORDINARY)));
    percent = Integer.parseInt(args[3]);
    clauses = Integer.parseInt(args[4]);
    words = Integer.parseInt(args[5]);
    plan = OwnerJoinBenchmark.learn(workload);
    for (int day = 0; day <= 1; day++) {
      for (int office = 0; office < OFFICES; office++) {
        indexes[day][office] = workload.writtenIndexes(office, day).toArray();
      }
    }
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    CrowdsBenchmark benchmark = new CrowdsBenchmark(args);
    if (!Files.exists(benchmark.checkpointOf(benchmark.plan.steps() - 1))) {
      benchmark.run(0);
    }
    for (int left = args.length > 6 ? Integer.parseInt(args[6]) : 1; left > 0; left--) {
      benchmark.run(1);
    }
  }

  private void run(int day) throws IOException, InterruptedException {
    long[] ids =
        IntStream.range(0, OFFICES)
            .mapToObj(
                office ->
                    LongStream.range(0, indexes[day][office].length)
                        .map(position -> SignatureId.of(office, (long) day << 32 | position)))
            .flatMapToLong(some -> some)
            .toArray();
    System.out.print(day == 0 ? "first:" : "night:");
    for (int step = 0; step < plan.steps(); step++) {
      SignatureTable table =
          open(step, day == 0 ? new byte[0] : Files.readAllBytes(checkpointOf(step)));
      add(table, ids, step);
      long cpu = SYSTEM.getProcessCpuTime();
      JoinOutput output = Tables.joinNew(table, plan.crowdLimit(step, ids.length));
      if (step == plan.steps() - 1) {
        table.connectCrowded(output.newlyCrowded(), new long[0], Tables.AMPLE);
      }
      System.out.printf(
          " [%,d of %,d: %.2f s of CPU, %,d pairs]",
          ids.length,
          table.count(),
          (SYSTEM.getProcessCpuTime() - cpu) / 1e9,
          output.pairs().length / 2);
      ids = output.newlyCrowded();
      if (day == 0) {
        Files.write(checkpointOf(step), table.checkpoint());
      }
    }
    System.out.println();
  }

  private SignatureTable open(int step, byte[] checkpoint) throws IOException {
    Tuning usual = Tuning.usual(step < plan.steps() - 1 ? plan.order().localRanks() : 0);
    // As in an owner that has had a first run.
    Tuning tuning =
        new Tuning(
            usual.memoryBytes(), usual.scanPairs(), usual.tileRows(), false, 0, usual.localRanks());
    Path own = Files.createDirectories(folder.resolve("step-" + step));
    return Tables.open(own, plan.settings().threshold(), checkpoint, tuning);
  }

  private Path checkpointOf(int step) {
    return folder.resolve("checkpoint-" + step);
  }

  private void add(SignatureTable table, long[] ids, int step) {
    IntStream.range(0, Math.ceilDiv(ids.length, BATCH))
        .parallel()
        .mapToObj(i -> Arrays.copyOfRange(ids, i * BATCH, Math.min(ids.length, (i + 1) * BATCH)))
        .map(some -> Map.entry(some, sign(some, step)))
        .forEachOrdered(batch -> table.add(batch.getKey(), batch.getValue()));
  }

  private SignatureList sign(long[] ids, int step) {
    Tokeniser tokeniser = new Tokeniser(plan.settings());
    Signer signer = plan.signer();
    SignatureList signatures = new SignatureList();
    for (long id : ids) {
      signer.sign(tokeniser.tokenise(fields(id)), step, signatures);
    }
    return signatures;
  }

  private byte[] fields(long id) {
    SplittableRandom random = new SplittableRandom(id);
    int office = SignatureId.office(id);
    int day = (int) (SignatureId.place(id) >>> 32);
    if (clauses == 0 && random.nextInt(200) < percent) {
      int other = office ^ 1;
      int index = indexes[0][other][random.nextInt(indexes[0][other].length)];
      return withClause(workload.record(other, index, 0).fieldsJson(), random);
    }
    byte[] own = workload.record(office, indexes[day][office][(int) id], day).fieldsJson();
    return clauses > 0 && random.nextInt(100) < percent
        ? withClause(own, new SplittableRandom(random.nextInt(clauses)))
        : own;
  }

  private byte[] withClause(byte[] fields, SplittableRandom random) {
    StringBuilder json = new StringBuilder("{\"clause\":\"");
    for (int word = 0; word < words; word++) {
      random.ints(7, 'a', 'z' + 1).forEach(json::appendCodePoint);
      json.append(' ');
    }
    return json.append("\",")
        .append(new String(fields, 1, fields.length - 1, UTF_8))
        .toString()
        .getBytes(UTF_8);
  }
}
