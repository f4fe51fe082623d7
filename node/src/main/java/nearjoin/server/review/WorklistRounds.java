package nearjoin.server.review;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a worklist's pairs one by one, and writes them in rounds, with one call to each office. A
 * round grows while it is small and quick, so short fields cost few round trips, long ones little
 * heap, and a thin link no long silence.
 */
final class WorklistRounds {
  private static final int FIRST_PAIRS = 32;
  private static final int MOST_PAIRS = 10_000;
  private static final long MANY_BYTES = 1 << 20;
  private static final Duration LONG_WAIT = Duration.ofSeconds(5);

  /** Writes pairs whose records are all in the batch. */
  interface Rows {
    void write(List<Worklist.Pair> pairs, WorklistFields.Batch batch) throws IOException;
  }

  private final WorklistFields fields;
  private final Rows rows;
  private final List<Worklist.Pair> pending = new ArrayList<>();
  private WorklistFields.Batch batch;
  private int size = FIRST_PAIRS;

  WorklistRounds(WorklistFields fields, Rows rows) {
    this.fields = fields;
    this.rows = rows;
    batch = fields.none();
  }

  void add(Worklist.Pair pair) throws IOException, InterruptedException {
    pending.add(pair);
    while (pending.size() >= size) {
      round();
    }
  }

  void finish() throws IOException, InterruptedException {
    while (!pending.isEmpty()) {
      round();
    }
  }

  private void round() throws IOException, InterruptedException {
    List<Worklist.Pair> next = pending.subList(0, Math.min(size, pending.size()));
    long startNanos = System.nanoTime();
    batch = fields.fetchToShow(next, batch);
    boolean heavy =
        batch.bytes() > MANY_BYTES || System.nanoTime() - startNanos > LONG_WAIT.toNanos();
    List<Worklist.Pair> ready = next.subList(0, (int) next.stream().takeWhile(batch::has).count());
    rows.write(ready, batch);
    size = Math.clamp(heavy ? ready.size() * 3L / 4 : ready.size() * 2L, 1, MOST_PAIRS);
    ready.clear();
  }
}
