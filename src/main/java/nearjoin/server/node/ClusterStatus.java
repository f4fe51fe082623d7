package nearjoin.server.node;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.RunReport;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one look finds it. Reports are brief.
 *
 * @param leader null if none could be reached; the rest is then what the asked node can see
 * @param newestRun the last one asked for, in any state
 * @param bytesSoFar what the nodes that answered have sent for the run under way
 */
public record ClusterStatus(
    @Nullable String leader,
    List<NodeStatus> nodes,
    @Nullable RunReport latestComplete,
    @Nullable RunReport newestRun,
    @Nullable Progress progress,
    long bytesSoFar) {

  /**
   * One member, dead or alive. The counts are 0 for a node that is down.
   *
   * @param roles any of {@code owner}, {@code voter} and {@code leader}
   * @param sources when each one's last good pass began
   * @param problem why it is down or cannot do its part, and what to do about it
   */
  public record NodeStatus(
      String office,
      boolean up,
      List<String> roles,
      long sequence,
      long records,
      long dataBytes,
      Map<String, Instant> sources,
      @Nullable String problem) {}
}
