package nearjoin.lab.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import nearjoin.lab.bench.Faults.Way;

/** Some offices are away from before a run until the others have nothing left to do. */
final class Absence implements Disturbance {
  private static final Duration LULL = Duration.ofSeconds(5);

  /** Above heartbeats and calls to the absent offices, and far below any work. */
  private static final long LULL_BYTES = 100_000;

  private static final long LULL_BYTES_PER_NODE = 1_000;

  private final Outages outages;
  private final PacketFilter packets;
  private final Way way;
  private final Function<Roles, List<String>> choice;
  private List<String> absent = List.of();

  Absence(Outages outages, PacketFilter packets, Way way, Function<Roles, List<String>> choice) {
    this.outages = outages;
    this.packets = packets;
    this.way = way;
    this.choice = choice;
  }

  @Override
  public void prepare(Roles roles) throws IOException, InterruptedException {
    absent = choice.apply(roles);
    outages.begin(absent, way);
  }

  @Override
  public String disturb(RunWatch run) throws IOException, InterruptedException {
    long lullBytes = LULL_BYTES + LULL_BYTES_PER_NODE * outages.cluster().offices().size();
    long before = packets.count().bytes();
    while (!run.endsWithin(LULL)) {
      long now = packets.count().bytes();
      if (now - before < lullBytes && Set.copyOf(run.awaited()).equals(Set.copyOf(absent))) {
        break;
      }
      before = now;
    }
    String story =
        "Away for the first %d s, until the run awaited them alone, in phase '%s': %s."
            .formatted(Math.round(run.seconds()), run.phase(), String.join(", ", absent));
    outages.end(absent, way);
    return story;
  }
}
