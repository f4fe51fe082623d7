package nearjoin.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import nearjoin.client.ClusterClient;
import nearjoin.lab.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * How a day's changes reach the offices, where they are not loaded in bulk.
 *
 * @param perSecond the changes of all offices together
 */
public record WorkingDay(Workload workload, Manner manner, double perSecond) {
  /** The mean office of a registry of 600, which take 30 million writes in eight hours. */
  public static final double PER_OFFICE_AND_SECOND = 30e6 / (8 * 3600) / 600;

  private static final int BATCH = 100;

  /** What sends the changes. */
  public enum Manner {
    SINGLE,
    BATCHES,
    SYNC
  }

  /** Null for sync, whose databases go into the folder. */
  @Nullable WriteTimes work(int day, ClusterClient client, Path folder)
      throws IOException, InterruptedException {
    if (manner != Manner.SYNC) {
      return new PacedWrites(workload, day, client, manner == Manner.SINGLE ? 1 : BATCH)
          .send(workload.offices(), perSecond, PacedWrites.NO_LIMIT);
    }
    double seconds = LongStream.of(PacedWrites.changesByOffice(workload, day)).sum() / perSecond;
    List<Callable<Long>> offices = new ArrayList<>();
    for (String office : workload.offices()) {
      var table = new SyncedTable(workload, office, client.office(office), folder);
      offices.add(() -> table.follow(day, Duration.ofMillis((long) (1e3 * seconds))));
    }
    Tasks.runAll(offices.size(), offices);
    return null;
  }
}
