package nearjoin.join;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import nearjoin.records.tokens.Rule;
import nearjoin.results.ResultDelta;

/** Finds a run's pairs, on the leader. */
public interface Join {
  /**
   * Needs every office's cutoff. Returns only a complete answer that has passed the completeness
   * check. It waits out absent nodes until it is interrupted. A new leader calls it again, and it
   * resumes from the logged decisions.
   */
  Outcome run(RunInput input, RunControl control) throws InterruptedException;

  /** Deletes this office's index, after a record was erased. The next run makes another. */
  default void forgetOwnRecords() throws IOException, InterruptedException {}

  /**
   * May use the wait for the absent offices' cutoffs on work that {@link #run} would have to do.
   *
   * @param present the run, with the other offices alone
   */
  default void headStart(RunInput present, Set<String> absent, RunControl control)
      throws InterruptedException {}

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
