package nearjoin.join.postings;

import java.io.IOException;
import java.util.Set;
import nearjoin.join.Join.Outcome;
import nearjoin.join.RunControl;

/** Finds one run's pairs at a time, on the leader. {@link PostingJoin} drives it. */
public interface OneRunJoin {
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
}
