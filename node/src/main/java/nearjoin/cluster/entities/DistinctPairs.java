package nearjoin.cluster.entities;

import nearjoin.cluster.log.RunReport;
import nearjoin.entities.Exclusions;
import nearjoin.results.query.Result;
import nearjoin.results.segment.LiveSegment;

/** The pairs of a run that tie no entity together, since auditors have judged them distinct. */
public interface DistinctPairs {
  /** Finds those of a run that is about to be published. */
  interface Source {
    DistinctPairs in(RunReport run, Result result) throws InterruptedException;
  }

  /** See {@link Recipe#revision}. */
  long revision();

  Exclusions exclusions(LiveSegment segment);
}
