package nearjoin.server.node.status;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.cluster.coordinator.Progress;
import nearjoin.cluster.log.RunReport;
import nearjoin.records.sources.LogLag;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one look finds it. Reports are brief.
 *
 * @param leader null if none could be reached; the rest is then what the asked node can see
 * @param mirroredOnOneDisk the members whose two copies share a file system
 * @param newestRun the last one asked for, in any state
 * @param bytesSoFar what the nodes that answered have sent for the run under way
 * @param clusterVersion the highest that every member's release has reached
 */
public record ClusterStatus(
    @Nullable String leader,
    List<NodeStatus> nodes,
    Set<String> mirroredOnOneDisk,
    @Nullable RunReport latestComplete,
    @Nullable RunReport newestRun,
    @Nullable Progress progress,
    long bytesSoFar,
    List<NoticedCredential> credentials,
    int clusterVersion,
    WitnessPromise witnesses) {

  /**
   * One member, dead or alive. The counts are 0 for a node that is down.
   *
   * @param api by the roster of the node that was asked, which may be old
   * @param roles any of {@code hub}, {@code owner}, {@code standby}, {@code slice}, {@code voter}
   *     and {@code leader}
   * @param sources when each one's last good pass began
   * @param logLags of the sources that follow a database's log
   * @param problem why it is down or cannot do its part, and what to do about it
   * @param warnings what will become a problem unless someone acts
   * @param release null if it is down
   * @param told false while it may not know of a revocation, retirement or voter's new address
   */
  public record NodeStatus(
      String office,
      String api,
      boolean up,
      List<String> roles,
      long sequence,
      long records,
      long dataBytes,
      Map<String, Instant> sources,
      Map<String, LogLag> logLags,
      @Nullable String problem,
      List<String> warnings,
      @Nullable String release,
      boolean told) {}
}
