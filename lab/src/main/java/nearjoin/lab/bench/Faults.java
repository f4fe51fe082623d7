package nearjoin.lab.bench;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * What goes wrong during a benchmark's runs.
 *
 * @param firstDay the runs of earlier days are left alone
 * @param strikes one for each disturbed day, in turn
 * @param awayOffices so many offices that own nothing stay away until there is an interim result
 */
public record Faults(
    int firstDay, List<StrikePlan> strikes, @Nullable DropOuts dropOuts, int awayOffices) {
  public static final Faults NONE = new Faults(0, List.of(), null, 0);

  /** What a node is to a run. An office is neither a voter nor an owner. */
  public enum Role {
    LEADER,
    OWNER,
    OFFICE
  }

  /** How a node is taken away. One that is cut off runs on, but its packets are dropped. */
  public enum Way {
    KILL,
    PAUSE,
    CUT
  }

  /**
   * Nodes are struck some time after each run starts, and stay down for a while.
   *
   * @param aimedAt one node is struck for each of these roles
   * @param share more are struck, half of them by a pause, up to this share of all nodes
   */
  public record StrikePlan(
      Set<Role> aimedAt, Way way, double share, Duration after, Duration downtime) {
    public StrikePlan {
      requireShare(share);
    }
  }

  /** This share of all nodes is cut off at any moment, each for a random time. */
  public record DropOuts(double share, Duration meanDowntime) {
    public DropOuts {
      requireShare(share);
    }
  }

  boolean dropsPackets() {
    return dropOuts != null
        || awayOffices > 0
        || strikes.stream().anyMatch(it -> it.way() == Way.CUT);
  }

  private static void requireShare(double share) {
    if (!(share >= 0 && share <= 1)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A share of the nodes is from 0 to 1; found " + share + ".");
    }
  }
}
