package nearjoin.cluster.log;

import java.util.Map;
import java.util.Set;

/**
 * What a new leader needs to resume the run under way, besides its cutoffs.
 *
 * @param identity the token of the run's first attempt
 * @param offices the members when the run began, less any retired since
 * @param files the digests of the files that the join saved, by name
 */
record RunPlan(
    Attempt attempt,
    long identity,
    Set<String> earlierLeaders,
    Set<String> offices,
    Map<String, byte[]> decisions,
    Map<String, String> files) {}
