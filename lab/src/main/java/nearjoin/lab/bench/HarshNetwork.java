package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Every tenth office is on 2 Mbit/s, every other one of those has a delay of 600 ms too, one packet
 * in a hundred is lost, and one office stays away until the others have nothing left to do.
 */
final class HarshNetwork implements Disturbance {
  private static final int OFFICES_PER_SLOW_OFFICE = 10;
  private static final int PACKETS_PER_LOSS = 100;
  private static final Duration LULL = Duration.ofSeconds(5);

  /** Above heartbeats and calls to the absent office, and far below any work. */
  private static final long LULL_BYTES = 100_000;

  private static final long LULL_BYTES_PER_NODE = 1_000;

  private final TestCluster cluster;
  private final PacketFilter packets;
  private final String absent;

  HarshNetwork(TestCluster cluster, PacketFilter packets, String absent)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.packets = packets;
    this.absent = absent;
    packets.loseOneIn(PACKETS_PER_LOSS);
  }

  /** The options of {@code cluster up} that give the slow offices their links. */
  static List<String> upOptions(List<String> offices) {
    List<String> options = new ArrayList<>();
    for (int slow = 0; slow * OFFICES_PER_SLOW_OFFICE < offices.size(); slow++) {
      String office = offices.reversed().get(slow * OFFICES_PER_SLOW_OFFICE);
      options.add("--office-link=" + office + (slow % 2 == 0 ? "=2mbit/600ms" : "=2mbit/40ms"));
    }
    return options;
  }

  @Override
  public void prepare(Roles roles) throws IOException, InterruptedException {
    Signals.pause(absentProcess());
  }

  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    long lullBytes = LULL_BYTES + LULL_BYTES_PER_NODE * cluster.processes().size();
    long before = packets.count().bytes();
    while (!run.endsWithin(LULL)) {
      long now = packets.count().bytes();
      if (now - before < lullBytes && run.awaited().equals(List.of(absent))) {
        break;
      }
      before = now;
    }
    Signals.resume(absentProcess());
    return "%s was away for the first %d s, until the run awaited it alone, in phase '%s'."
        .formatted(absent, Math.round(run.seconds()), run.phase());
  }

  private ProcessHandle absentProcess() {
    return Objects.requireNonNull(cluster.processes().get(absent), absent + " has died");
  }
}
