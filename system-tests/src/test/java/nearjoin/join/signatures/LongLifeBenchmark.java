package nearjoin.join.signatures;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.join.signatures.messages.SignatureRoutes;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Exactness;
import nearjoin.lab.oracle.Oracle;
import nearjoin.lab.oracle.ResultTotals;
import nearjoin.net.transport.MemoryNetwork.Verdict;
import nearjoin.records.store.Change;
import nearjoin.records.store.RecordStore;
import nearjoin.records.tokens.MatchSettings;
import nearjoin.records.tokens.ValidRecord;

/**
 * Takes clusters in one JVM through the same days, and holds each of their runs to the oracle. It
 * prints each night's payload bytes and CPU time.
 *
 * <p>Arguments: a folder with day-0, day-1 and so on; an empty folder to work in; and the variants.
 */
final class LongLifeBenchmark {
  private static final int LAST_NIGHTS = 5;
  private static final String OWNER = "owner";

  private enum Variant {
    /** The first plan, with amendments. */
    AMENDED,
    /** A plan learnt before each night, which that night amends. Its resend is not counted. */
    FRESH,
    /** The first plan, with no amendment. */
    STALE
  }

  private record Night(long bytes, double cpuSeconds, long changes) {}

  private record Cluster(Variant variant, SignatureRig rig, List<Night> nights) {}

  private LongLifeBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path days = Path.of(args[0]);
    List<String> offices;
    try (Stream<Path> files = Files.list(days.resolve("day-0"))) {
      offices =
          files.map(it -> it.getFileName().toString().replace(".jsonl", "")).sorted().toList();
    }
    List<Cluster> clusters =
        Stream.of(args)
            .skip(2)
            .map(it -> start(Variant.valueOf(it), Path.of(args[1], it), offices))
            .toList();
    for (int day = 0; Files.exists(days.resolve("day-" + day)); day++) {
      long count = 0;
      for (String office : offices) {
        List<Change> changes = changes(days.resolve("day-" + day), office);
        clusters.forEach(cluster -> cluster.rig().stores.get(office).write(changes));
        count += changes.size();
      }
      Exactness.Total right = oracle(clusters.getFirst().rig());
      for (Cluster cluster : clusters) {
        run(cluster, day, count, right);
      }
    }
    clusters.forEach(LongLifeBenchmark::summarise);
    clusters.forEach(cluster -> cluster.rig().close());
  }

  private static Cluster start(Variant variant, Path folder, List<String> offices) {
    SignatureRig rig = new SignatureRig(folder, offices, 1, 1);
    rig.bePatient();
    // An owner's own signatures do not travel, so it has none. It also leads.
    rig.add(OWNER);
    rig.owners = List.of(OWNER);
    rig.lead(OWNER);
    rig.network.intercept(
        (_, _, route) ->
            variant == Variant.STALE && route.equals(SignatureRoutes.RISEN_WORDS)
                ? Verdict.LOSE_REQUEST
                : Verdict.DELIVER);
    return new Cluster(variant, rig, new ArrayList<>());
  }

  private static List<Change> changes(Path day, String office) throws IOException {
    Path deletes = day.resolve(office + ".deletes");
    return Stream.concat(
            Files.readAllLines(day.resolve(office + ".jsonl")).parallelStream()
                .map(line -> Change.put(ValidRecord.parse(line.getBytes(UTF_8)))),
            (Files.exists(deletes) ? Files.readAllLines(deletes) : List.<String>of())
                .stream().map(Change::delete))
        .toList();
  }

  private static void run(Cluster cluster, int day, long changes, Exactness.Total right) {
    SignatureRig rig = cluster.rig();
    System.gc();
    Night before = new Night(rig.network.bytesMoved(), cpuSeconds(), 0);
    MemoryRuns.Published run = rig.awaitPublished(rig.begin(false));
    Night night =
        new Night(
            rig.network.bytesMoved() - before.bytes(), cpuSeconds() - before.cpuSeconds(), changes);
    if (!ResultTotals.of(run.result()).equals(right)) {
      throw new AssertionError(cluster.variant() + " differs from the oracle on day " + day);
    }
    System.out.printf(
        "day %d %s: %.1f bytes a change, %.2f s, %s crowded, %s moved, %d pairs, %s%n",
        day,
        cluster.variant(),
        (double) night.bytes() / (double) changes,
        night.cpuSeconds(),
        run.notes().get("crowded"),
        run.notes().getOrDefault("words_moved", "0"),
        right.pairs(),
        run.notes().get("mode"));
    if (day > 0) {
      cluster.nights().add(night);
    }
    if (cluster.variant() == Variant.FRESH) {
      rig.runs.keep("plan", new byte[0]);
      rig.awaitPublished(rig.begin(false));
    }
    rig.runs.published.clear();
  }

  private static void summarise(Cluster cluster) {
    List<Night> nights = cluster.nights();
    long[] whole = nights.stream().mapToLong(Night::bytes).sorted().toArray();
    double[] bytes =
        nights.stream()
            .mapToDouble(it -> (double) it.bytes() / (double) it.changes())
            .sorted()
            .toArray();
    System.out.printf(
        "%s: %d exact nights, %d bytes, for a night median %d and dearest %d, for a change median %.1f and dearest %.1f; CPU of the last %.2f s, of the last five %.2f s%n",
        cluster.variant(),
        nights.size(),
        nights.stream().mapToLong(Night::bytes).sum(),
        whole[whole.length / 2],
        whole[whole.length - 1],
        bytes[bytes.length / 2],
        bytes[bytes.length - 1],
        nights.getLast().cpuSeconds(),
        nights.reversed().stream().limit(LAST_NIGHTS).mapToDouble(Night::cpuSeconds).sum());
  }

  private static Exactness.Total oracle(SignatureRig rig) {
    List<Batch> batches = new ArrayList<>();
    rig.stores.forEach((office, store) -> batches.add(new Batch(office, readerOf(store))));
    return Exactness.Total.of(new Oracle(batches, MatchSettings.DEFAULT).tally());
  }

  private static Batch.Reader readerOf(RecordStore store) {
    return records ->
        store
            .at(store.position())
            .scanAfter(0, _ -> true, it -> records.accept(new ValidRecord(it.id(), it.fields())));
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
  }
}
