package nearjoin.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import nearjoin.client.ClusterClient;
import nearjoin.lab.workload.SyntheticRecord;

/** Checks at random moments and a mean rate. None waits for the one before. */
final class CheckTraffic {
  /** An unsaved record, and the office that checks it. */
  record Unsaved(String office, SyntheticRecord record) {}

  /** The time counts from the moment at which the check was due. */
  record Timed(Unsaved unsaved, int run, JsonNode answer, double millis) {}

  private final ClusterClient client;
  private final Random random = new Random(1);

  CheckTraffic(ClusterClient client) {
    this.client = client;
  }

  List<Timed> send(Supplier<Unsaved> records, double rate, BooleanSupplier goesOn)
      throws IOException, InterruptedException {
    List<Future<Timed>> checks = new ArrayList<>();
    try (ExecutorService clerks = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long due = System.nanoTime();
          goesOn.getAsBoolean();
          due += (long) (1e9 * random.nextExponential() / rate)) {
        TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
        Unsaved next = records.get();
        long since = due;
        checks.add(clerks.submit(() -> send(next, since)));
      }
    }
    List<Timed> all = new ArrayList<>();
    for (Future<Timed> check : checks) {
      all.add(Tasks.resultOf(check));
    }
    return all;
  }

  Timed send(Unsaved unsaved, long sinceNanos) throws InterruptedException {
    JsonNode result =
        client
            .office(unsaved.office())
            .check(SyntheticRecord.jsonLines(List.of(unsaved.record())), false);
    return new Timed(
        unsaved,
        result.path("run").asInt(),
        result.at("/answers/0"),
        (System.nanoTime() - sinceNanos) / 1e6);
  }
}
