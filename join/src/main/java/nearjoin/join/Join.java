package nearjoin.join;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.Rule;
import nearjoin.results.ResultDelta;

/** A node's part in finding the open runs' pairs. Its {@code Protocol} says what it supports. */
public interface Join {
  /**
   * Works while the offices' cutoffs come in, and returns as soon as one of the runs is complete.
   * The caller publishes that one, and calls again if others are still open. It waits out absent
   * nodes until it is interrupted, and loses no work when it is.
   */
  Completed run(OpenRuns runs, RunControl control) throws InterruptedException;

  /**
   * Deletes what this node's working files hold of an office's records, after one was erased. The
   * next run takes that office from nothing.
   */
  default void forget(String office) throws IOException, InterruptedException {}

  /**
   * Changes whenever this node restarts, or begins to head a cell of which it took a copy. Only
   * then can it pass on rows that another hub gave it.
   */
  default long promotionMark() {
    return 0;
  }

  /**
   * Frees what was kept in case this run had to be completed again. No outcome of {@link #run} may
   * be in use. It is cheap to call often.
   */
  default void notePublished(long run) {}

  /**
   * Frees the heap and the disk that hold what this node was told as the leader. No outcome of
   * {@link #run} may be in use.
   */
  default void resign() {}

  /** Call it once. From then on this node answers other nodes' checks too. */
  default RecordChecks serveChecks(RecordChecks.Context cluster) {
    return _ -> {
      throw new NearjoinException(ErrorCode.NOT_FOUND, "This join checks no records.");
    };
  }

  /** Those of the peers that reach one of these offices which this node does not. */
  default Set<String> reachingMore(List<String> peers, List<String> offices)
      throws InterruptedException {
    return Set.of();
  }

  /** Call it once. From then on a hub looks after its cells' copies between runs. */
  default void watchCopies(HubContext cluster) {}

  /** A hub asks others, and may take a few seconds. */
  default CopyStatus copies() {
    return CopyStatus.NONE;
  }

  /** The outcome's deltas are from the base of the open runs. */
  record Completed(long run, Outcome outcome) {}

  /**
   * What a join found.
   *
   * @param deltas by rule
   * @param checkpoint what the next run needs to build on this one; a few kilobytes at most
   * @param notes facts for the run's report, such as the number of shards
   */
  record Outcome(Map<String, ResultDelta> deltas, byte[] checkpoint, Map<String, String> notes) {
    /** Of a run without rules. */
    public Outcome(ResultDelta delta, byte[] checkpoint, Map<String, String> notes) {
      this(Map.of(Rule.NONE, delta), checkpoint, notes);
    }
  }
}
