package nearjoin.lab.bench;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.client.WriteSeries;
import nearjoin.lab.oracle.Cores;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;

/** Generates one day's changes straight into the nodes. */
public final class Feeder {
  private static final int RECORDS_PER_WRITE = 1_500;
  private static final int WRITES_MADE_AHEAD = 4;
  private static final int IDS_PER_DELETE = 50_000;
  private static final int RECORDS_PER_MESSAGE = 1_000_000;

  private final Workload workload;
  private final int day;
  private final ClusterClient client;
  private final Consumer<String> progress;
  private final AtomicLong written = new AtomicLong();

  public Feeder(Workload workload, int day, ClusterClient client, Consumer<String> progress) {
    this.workload = workload;
    this.day = day;
    this.client = client;
    this.progress = progress;
  }

  /**
   * Returns the number of records written. The largest offices go first, so that none of them is
   * left to finish alone.
   */
  public long feed(List<String> offices) throws IOException, InterruptedException {
    List<String> names = workload.offices();
    Tasks.runAll(
        Cores.count(),
        offices.stream()
            .map(workload::numberOf)
            .sorted(Comparator.comparingLong(at -> -workload.writtenIndexes(at, day).count()))
            .<Callable<Integer>>map(at -> () -> feed(at, client.office(names.get(at))))
            .toList());
    return written.get();
  }

  private int feed(int office, OfficeClient node) throws InterruptedException {
    try (WriteSeries series = new WriteSeries(node);
        Stream<byte[]> writes =
            workload
                .writtenIndexes(office, day)
                .boxed()
                .gather(Gatherers.windowFixed(RECORDS_PER_WRITE))
                .gather(
                    Gatherers.mapConcurrent(WRITES_MADE_AHEAD, batch -> linesOf(office, batch)))) {
      for (var each = writes.iterator(); each.hasNext(); ) {
        series.write(each.next(), saved -> count(saved.lines()));
      }
      series.finish();
    }
    for (List<String> ids :
        workload.deletes(office, day).gather(Gatherers.windowFixed(IDS_PER_DELETE)).toList()) {
      node.delete(ids);
    }
    return office;
  }

  private byte[] linesOf(int office, List<Integer> indexes) {
    return SyntheticRecord.jsonLines(
        indexes.stream().map(index -> workload.record(office, index, day)).toList());
  }

  private void count(long records) {
    long total = written.addAndGet(records);
    if (total % RECORDS_PER_MESSAGE < records) {
      progress.accept("Loaded " + total / RECORDS_PER_MESSAGE + " million records.");
    }
  }
}
