package nearjoin.server.node;

import nearjoin.cluster.log.RunReport;
import nearjoin.results.query.Result;

/** A complete run with its pairs. Both are immutable: later runs and clean-ups never show. */
public record PinnedResult(RunReport report, Result result) {}
