package nearjoin.server.node.office;

import java.util.List;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.store.BranchPosition;

/**
 * What an office knows of its records' standing in the cluster. It starts as {@link Checking}, or
 * as {@link Lost} if its disk has a note of a loss.
 *
 * <pre>
 * From       To         When
 * any        Open       a check-in passes, and nothing has closed the gate since it began
 * any        Lost       a check-in or a cutoff names a position that the store lacks
 * any        Outsider   a check-in says that the office is no member
 * </pre>
 */
sealed interface GateState {
  /** No voter has answered since the start. */
  record Checking() implements GateState {}

  /** The store holds every position that the last check-in named. */
  record Open() implements GateState {}

  /**
   * The store lacks acknowledged writes.
   *
   * @param lacking the positions that it does not hold, the latest first
   */
  record Lost(List<BranchPosition> lacking, NearjoinException finding) implements GateState {
    BranchPosition latest() {
      return lacking.getFirst();
    }
  }

  /** No run would read the office's records. */
  record Outsider() implements GateState {}
}
