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
 * Checking   Unchecked  no voter has answered for a while, and the disk is not new to the cluster
 * any        Open       a check-in passes
 * any        Lost       a check-in or a cutoff names a position that the store lacks
 * any        Outsider   a check-in says that the office is no member
 * </pre>
 */
sealed interface GateState {
  /** No voter has answered since the start. */
  record Checking() implements GateState {}

  /** The office is cut off, and takes its records for whole. A loss still shows later. */
  record Unchecked() implements GateState {}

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

  /** Returns the next state, and throws if the table has no such transition. */
  default GateState to(GateState next) {
    boolean legal =
        switch (next) {
          case Checking _ -> false;
          case Unchecked _ -> this instanceof Checking;
          case Open _, Lost _, Outsider _ -> true;
        };
    if (!legal) {
      throw new IllegalStateException("The write gate cannot go from " + this + " to " + next);
    }
    return next;
  }
}
