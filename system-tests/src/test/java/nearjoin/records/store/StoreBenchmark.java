package nearjoin.records.store;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import nearjoin.common.disk.Folders;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;
import nearjoin.records.tokens.ValidRecord;

/**
 * Times one office's store on {@code regional} records. Arguments: an empty folder, and a count.
 */
public final class StoreBenchmark {
  private static final int BATCH = 1000;
  private static final int SINGLE_WRITES = 3000;

  private final StoreFixture fixture;
  private final int records;
  private final Workload workload;
  private final Random random = new Random(1);

  private StoreBenchmark(Path folder, int records) {
    this.fixture = StoreFixture.in(folder);
    this.records = records;
    this.workload = new Workload(WorkloadSpec.of(records, 1, Profile.REGIONAL, 7));
  }

  public static void main(String[] arguments) throws IOException {
    new StoreBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1])).run();
  }

  private void run() throws IOException {
    try (RecordStore store = fixture.open()) {
      timeBatches("bulk write", store, IntStream.range(0, records).toArray(), 0);
    }
    long logBytes = Files.size(StoreFixture.logIn(fixture.store()));
    System.out.printf("disk: %d bytes a record in each copy%n", logBytes / records);
    long start = System.nanoTime();
    try (RecordStore store = fixture.open()) {
      report("restart", records, System.nanoTime() - start);
      System.gc();
      long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
      System.out.printf("heap, with the generator's: %d MB%n", heapBytes >> 20);
      timeReads(store);
      timeNight(store);
      timeSingleWritesDuringScans(store);
      timeBatches("scattered corrections", store, someIndexes(0.3), 2);
      start = System.nanoTime();
      boolean compacted = store.retainFrom(store.position());
      report("compaction", compacted ? records : 0, System.nanoTime() - start);
    }
    Folders.delete(fixture.mirror());
    start = System.nanoTime();
    fixture.open().close();
    report("restart with an empty mirror", records, System.nanoTime() - start);
  }

  private void timeReads(RecordStore store) {
    Snapshot snapshot = store.at(store.position());
    timeScan("full scan", snapshot, 0);
    long[] scattered = Arrays.stream(someIndexes(0.02)).mapToLong(index -> index + 1).toArray();
    LongAdder seen = new LongAdder();
    long start = System.nanoTime();
    snapshot.read(scattered, version -> seen.increment());
    report("read of a scattered 2%", seen.sum(), System.nanoTime() - start);
  }

  private void timeNight(RecordStore store) {
    long base = store.position().sequence();
    timeBatches("a day's corrections", store, someIndexes(0.0125), 1);
    Snapshot snapshot = store.at(store.position());
    timeScan("scan of that day", snapshot, base);
    long start = System.nanoTime();
    report("deaths of that day", snapshot.diedAfter(base).length, System.nanoTime() - start);
  }

  private void timeSingleWritesDuringScans(RecordStore store) {
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<?> scans =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                store.at(store.position()).scanAfter(0, sequence -> true, version -> {});
              }
            });
    long[] nanos = LongStream.generate(() -> timeSingleWrite(store)).limit(SINGLE_WRITES).toArray();
    done.set(true);
    scans.join();
    Arrays.sort(nanos);
    System.out.printf(
        "single writes during scans: median %.2f ms, p99 %.2f ms, slowest %.2f ms%n",
        nanos[SINGLE_WRITES / 2] / 1e6,
        nanos[SINGLE_WRITES * 99 / 100] / 1e6,
        nanos[SINGLE_WRITES - 1] / 1e6);
  }

  private long timeSingleWrite(RecordStore store) {
    List<Change> one = List.of(change(random.nextInt(records), 3));
    long start = System.nanoTime();
    store.write(one);
    return System.nanoTime() - start;
  }

  /** One writer, with the generator's time left out. */
  private void timeBatches(String name, RecordStore store, int[] indexes, int revision) {
    long nanos = 0;
    for (int from = 0; from < indexes.length; from += BATCH) {
      List<Change> batch =
          Arrays.stream(indexes, from, Math.min(indexes.length, from + BATCH))
              .parallel()
              .mapToObj(index -> change(index, revision))
              .toList();
      long start = System.nanoTime();
      store.write(batch);
      nanos += System.nanoTime() - start;
    }
    report(name, indexes.length, nanos);
  }

  private static void timeScan(String name, Snapshot snapshot, long after) {
    LongAdder seen = new LongAdder();
    long start = System.nanoTime();
    snapshot.scanAfter(after, sequence -> true, version -> seen.increment());
    report(name, seen.sum(), System.nanoTime() - start);
  }

  /** A revision gives the id another record's content. */
  private Change change(int index, int revision) {
    SyntheticRecord record = workload.record(0, (index + revision) % records, 0);
    return Change.put(new ValidRecord(Workload.idOf(index), record.fieldsJson()));
  }

  private int[] someIndexes(double share) {
    return IntStream.range(0, records).filter(index -> random.nextDouble() < share).toArray();
  }

  private static void report(String name, long count, long nanos) {
    System.out.printf(
        "%s: %,d records in %.3f s, %,.0f a second%n",
        name, count, nanos / 1e9, count * 1e9 / nanos);
  }
}
