package nearjoin.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.DoubleAdder;
import nearjoin.lab.oracle.Batch;
import nearjoin.lab.oracle.Cores;
import nearjoin.records.tokens.ValidRecord;

/**
 * Times a rival's join without the generating or reading of its input, which a real centre would
 * not do.
 */
final class JoinClock {
  private final DoubleAdder generatingThreadSeconds = new DoubleAdder();
  private final List<Batch> batches;
  private final Stopwatch wall;

  JoinClock(BenchInput input, int day) {
    batches = input.live(day).stream().map(this::timed).toList();
    wall = new Stopwatch();
  }

  List<Batch> batches() {
    return batches;
  }

  double seconds() {
    return wall.seconds()
        - generatingThreadSeconds.sum() / Math.clamp(batches.size(), 1, Cores.count());
  }

  private Batch timed(Batch batch) {
    return new Batch(
        batch.office(),
        consumer -> {
          var generating = new Stopwatch();
          List<ValidRecord> records = new ArrayList<>();
          batch.reader().forEach(records::add);
          generatingThreadSeconds.add(generating.seconds());
          records.forEach(consumer);
        });
  }
}
