package nearjoin.cluster.erasure;

import nearjoin.cluster.log.RunReport;
import nearjoin.results.query.Result;

/** A run whose result a voter still has. */
public record HeldRun(RunReport report, Result result) {}
