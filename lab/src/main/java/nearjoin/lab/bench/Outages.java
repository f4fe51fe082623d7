package nearjoin.lab.bench;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import nearjoin.lab.bench.Faults.Way;
import org.jspecify.annotations.Nullable;

/** Takes nodes away from the cluster, and brings them back. */
record Outages(TestCluster cluster, @Nullable PacketFilter packets) {
  void begin(Collection<String> offices, Way way) throws IOException, InterruptedException {
    Map<String, ProcessHandle> nodes = way == Way.CUT ? Map.of() : cluster.processes();
    for (String office : offices) {
      switch (way) {
        case KILL -> processOf(office, nodes).destroyForcibly();
        case PAUSE -> Signals.pause(processOf(office, nodes));
        case CUT -> Objects.requireNonNull(packets).cutOff(cluster.hostOf(office));
      }
    }
  }

  /** Killed nodes all start again together, so they should be the last to come back. */
  void end(Collection<String> offices, Way way) throws IOException, InterruptedException {
    Map<String, ProcessHandle> nodes = way == Way.PAUSE ? cluster.processes() : Map.of();
    if (way == Way.KILL) {
      cluster.restartDeadNodes();
      return;
    }
    for (String office : offices) {
      if (way == Way.PAUSE) {
        Signals.resume(processOf(office, nodes));
      } else {
        Objects.requireNonNull(packets).reconnect(cluster.hostOf(office));
      }
    }
  }

  private static ProcessHandle processOf(String office, Map<String, ProcessHandle> nodes) {
    return Objects.requireNonNull(nodes.get(office), office + " has died");
  }
}
