package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.workload.SyntheticRecord;
import nearjoin.lab.workload.Workload;

/**
 * Sends one day's changes as clerks would: at random moments, each office at its share of the rate.
 * A request does not wait for the one before, and is timed from when it was due. Otherwise a stall
 * of a second would count as one slow write.
 */
public final class PacedWrites {
  public static final Duration NO_LIMIT = Duration.ofMillis(Long.MAX_VALUE);

  /** At one office. Further requests wait their turn, which counts in their time. */
  private static final int MOST_OPEN = 1_000;

  private final Workload workload;
  private final int day;
  private final ClusterClient client;
  private final int batch;
  private final long[] changes;
  private final Queue<Double> millis = new ConcurrentLinkedQueue<>();
  private final LongAdder refused = new LongAdder();
  private volatile boolean failed;

  private interface Request {
    void sendTo(OfficeClient office) throws InterruptedException;
  }

  /** {@code batch} is the number of changes in a request. */
  public PacedWrites(Workload workload, int day, ClusterClient client, int batch) {
    this.workload = workload;
    this.day = day;
    this.client = client;
    this.batch = batch;
    changes = changesByOffice(workload, day);
  }

  static long[] changesByOffice(Workload workload, int day) {
    return IntStream.range(0, workload.spec().offices())
        .parallel()
        .mapToLong(
            at -> workload.writtenIndexes(at, day).count() + workload.deletes(at, day).count())
        .toArray();
  }

  /**
   * Returns once the offices have had all of their changes, or those that were due in the time.
   *
   * @param perSecond the changes of all of the workload's offices together
   */
  public WriteTimes send(List<String> offices, double perSecond, Duration longest)
      throws IOException, InterruptedException {
    double daySeconds = LongStream.of(changes).sum() / perSecond;
    List<Callable<Integer>> clerks = new ArrayList<>();
    for (String office : offices) {
      int number = workload.numberOf(office);
      OfficeClient node = client.office(office);
      clerks.add(() -> send(number, node, daySeconds, longest.toMillis() / 1e3));
    }
    Tasks.runAll(offices.size(), clerks);
    return WriteTimes.of(millis.stream().mapToDouble(it -> it).toArray(), refused.sum());
  }

  private int send(int office, OfficeClient node, double daySeconds, double lastSecond)
      throws IOException, InterruptedException {
    var random = new SplittableRandom((workload.spec().seed() + day) * changes.length + office);
    double meanGap = daySeconds * Math.min(1, (double) batch / changes[office]);
    var places = new Semaphore(MOST_OPEN);
    List<Future<?>> sent = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      double second = 0;
      for (Iterator<Request> each = requests(office).iterator(); each.hasNext() && !failed; ) {
        second += meanGap * random.nextExponential();
        if (second > lastSecond) {
          break;
        }
        Request request = each.next();
        long dueNanos = startNanos + (long) (1e9 * second);
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        places.acquire();
        sent.add(threads.submit(() -> time(request, node, dueNanos, places)));
      }
    }
    for (Future<?> request : sent) {
      Tasks.resultOf(request);
    }
    return office;
  }

  private boolean time(Request request, OfficeClient node, long dueNanos, Semaphore places)
      throws InterruptedException {
    try {
      sendUntilSaved(request, node);
      return millis.add((System.nanoTime() - dueNanos) / 1e6);
    } catch (RuntimeException e) {
      failed = true;
      throw e;
    } finally {
      places.release();
    }
  }

  private void sendUntilSaved(Request request, OfficeClient node) throws InterruptedException {
    try {
      request.sendTo(node.once());
    } catch (NearjoinException e) {
      if (!e.code().mayPass()) {
        throw e;
      }
      refused.increment();
      request.sendTo(node);
    }
  }

  private Stream<Request> requests(int office) {
    return Stream.concat(
        workload.writes(office, day).gather(Gatherers.windowFixed(batch)).map(PacedWrites::write),
        workload
            .deletes(office, day)
            .gather(Gatherers.windowFixed(batch))
            .map(ids -> node -> node.delete(ids)));
  }

  private static Request write(List<SyntheticRecord> records) {
    return records.size() == 1
        ? node -> node.put(records.getFirst().id(), records.getFirst().fieldsJson())
        : node -> node.write(SyntheticRecord.jsonLines(records));
  }
}
