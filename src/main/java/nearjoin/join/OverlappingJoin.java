package nearjoin.join;

/** Finds the pairs of several open runs at once, on the leader. */
public interface OverlappingJoin {
  /**
   * Works while the offices' cutoffs come in, and returns as soon as one of the runs is complete.
   * The caller publishes that one, and calls again if others are still open. It waits out absent
   * nodes until it is interrupted, and loses no work when it is.
   */
  Completed run(OpenRuns runs) throws InterruptedException;

  /** The outcome's delta is from the base of the open runs. */
  record Completed(long run, Join.Outcome outcome) {}
}
