package nearjoin.lab.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.lab.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * What to measure.
 *
 * @param launcher the command that starts the build under test
 * @param folder where the cluster's files go; it exists and is empty
 * @param upOptions passed on to {@code cluster up}
 * @param probe whether to time the largest office's single writes, and its restart
 * @param deadline for each run, and for the peer
 * @param rival null to measure no baselines
 */
public record BenchPlan(
    Workload workload,
    List<String> launcher,
    Path folder,
    List<String> upOptions,
    boolean harsh,
    boolean probe,
    @Nullable Faults faults,
    Duration deadline,
    Check check,
    @Nullable Rival rival) {

  /** What a node is to a run. */
  public enum Role {
    LEADER,
    OWNER
  }

  /**
   * Nodes are struck some time after each run starts, and stay down for a while.
   *
   * @param killed one node is killed for each of these roles
   * @param share more are killed or paused, up to this share of all nodes
   */
  public record Faults(Set<Role> killed, double share, Duration after, Duration downtime) {
    public Faults {
      if (!(share >= 0 && share <= 1)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "The share of nodes to strike is from 0 to 1; found " + share + ".");
      }
    }
  }

  /**
   * How the baselines are measured.
   *
   * @param sampleRecords compress about this many records at most, and scale the result
   * @param peer a {@code set_sim_join} binary to time beside the oracle
   */
  public record Rival(long sampleRecords, @Nullable Path peer) {
    public Rival {
      if (sampleRecords < 1) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, "A sample is 1 record or more; found " + sampleRecords + ".");
      }
    }
  }
}
