package nearjoin.server.node.voter;

import nearjoin.cluster.log.RunReport;
import nearjoin.results.query.Result;

/**
 * A complete run with its pairs. Both are immutable: later runs and clean-ups never show.
 *
 * @param renumbered whether an erasure has given the run this result in place of another
 */
public record PinnedResult(RunReport report, Result result, boolean renumbered) {}
