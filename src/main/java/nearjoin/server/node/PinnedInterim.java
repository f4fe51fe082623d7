package nearjoin.server.node;

import nearjoin.cluster.log.InterimResult;
import nearjoin.cluster.log.RunReport;
import nearjoin.results.query.Result;

/**
 * The interim result with its pairs. It is a type of its own, so that no code can take it for a
 * complete run.
 *
 * @param report of the run that it is for, with the cutoff as of which it has each office
 * @param nightBefore the run against which its pairs are new, or 0
 */
public record PinnedInterim(
    InterimResult facts, RunReport report, Result result, long nightBefore) {}
