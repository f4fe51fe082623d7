package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import nearjoin.client.ClusterClient;
import nearjoin.client.OfficeClient;
import nearjoin.lab.workload.Profile;
import nearjoin.lab.workload.Workload;
import nearjoin.lab.workload.WorkloadSpec;

/**
 * Times single writes to one office during a run. They start after the cutoff and are deleted at
 * the end, so no run sees them.
 *
 * <p>A write does not wait for the one before. Otherwise a stall of a second would count as one
 * slow write, where clerks would have made fifty.
 */
final class SingleWrites implements Disturbance {
  private static final Duration INTERVAL = Duration.ofMillis(20);
  private static final int WARM_UP_WRITES = 200;

  private final byte[] fields =
      new Workload(WorkloadSpec.of(1, 1, Profile.REGIONAL, 1)).record(0, 0, 0).fieldsJson();
  private final OfficeClient client;
  private final String office;

  SingleWrites(ClusterClient cluster, String office) throws InterruptedException {
    this.client = cluster.office(office);
    this.office = office;
  }

  /** A node that has only been bulk loaded has never run the code for a single write. */
  @Override
  public void prepare(Roles roles) throws InterruptedException {
    for (int write = 0; write < WARM_UP_WRITES; write++) {
      timeWrite(write);
    }
    deleteFirst(WARM_UP_WRITES);
  }

  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    List<Future<Double>> writes = new ArrayList<>();
    try (ExecutorService clerks = Executors.newVirtualThreadPerTaskExecutor()) {
      while (!run.endsWithin(INTERVAL)) {
        if (!writes.isEmpty() || run.isPastCutoff()) {
          int write = writes.size();
          writes.add(clerks.submit(() -> timeWrite(write)));
        }
      }
    }
    double[] millis = new double[writes.size()];
    for (int write = 0; write < millis.length; write++) {
      millis[write] = Tasks.resultOf(writes.get(write));
    }
    deleteFirst(millis.length);
    return millis.length == 0 ? "No single write was timed: the run ended first." : tell(millis);
  }

  private double timeWrite(int write) throws InterruptedException {
    var clock = new Stopwatch();
    client.put(idOf(write), fields);
    return 1e3 * clock.seconds();
  }

  private void deleteFirst(int writes) throws InterruptedException {
    client.delete(IntStream.range(0, writes).mapToObj(SingleWrites::idOf).toList());
  }

  private String tell(double[] millis) {
    return "Of %d single writes to %s, %s."
        .formatted(millis.length, office, WriteTimes.of(millis, 0).spread());
  }

  private static String idOf(int write) {
    return "single-write-" + write;
  }
}
