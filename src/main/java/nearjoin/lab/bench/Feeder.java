package nearjoin.lab.bench;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.lab.oracle.Cores;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;

/** Generates one day's changes straight into the nodes. */
final class Feeder {
  private static final int RECORDS_PER_WRITE = 1_500;
  private static final int RECORDS_PER_MESSAGE = 1_000_000;

  private final Workload workload;
  private final int day;
  private final ClusterClient client;
  private final Consumer<String> progress;
  private final AtomicLong written = new AtomicLong();

  Feeder(Workload workload, int day, ClusterClient client, Consumer<String> progress) {
    this.workload = workload;
    this.day = day;
    this.client = client;
    this.progress = progress;
  }

  /** The largest offices go first, so that none of them is left to finish alone. */
  void feed() throws IOException, InterruptedException {
    List<String> offices = workload.offices();
    Tasks.runAll(
        Cores.count(),
        IntStream.range(0, offices.size())
            .boxed()
            .sorted(Comparator.comparingLong(at -> -workload.writtenIndexes(at, day).count()))
            .<Callable<Integer>>map(at -> () -> feed(at, client.office(offices.get(at))))
            .toList());
  }

  private int feed(int office, OfficeClient node) throws InterruptedException {
    int[] indexes = workload.writtenIndexes(office, day).toArray();
    for (int from = 0; from < indexes.length; from += RECORDS_PER_WRITE) {
      List<SyntheticRecord> records =
          Arrays.stream(indexes, from, Math.min(indexes.length, from + RECORDS_PER_WRITE))
              .mapToObj(index -> workload.record(office, index, day))
              .toList();
      node.write(SyntheticRecord.jsonLines(records));
      long total = written.addAndGet(records.size());
      if (total % RECORDS_PER_MESSAGE < records.size()) {
        progress.accept("Loaded " + total / RECORDS_PER_MESSAGE + " million records.");
      }
    }
    List<String> deleted = workload.deletes(office, day).toList();
    if (!deleted.isEmpty()) {
      node.delete(deleted);
    }
    return indexes.length;
  }
}
