package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import nearjoin.config.Protocol;

/**
 * What a new leader needs to resume the runs under way, besides their cutoffs.
 *
 * @param attempt on the newest run that has begun, even if that has failed while older ones are
 *     open
 * @param identity the token of the run's first attempt
 * @param offices the members when the run began, less any retired since
 * @param files the digests of the files that the join saved, by name
 * @param signatures whether the runs use the signature protocol
 */
record RunPlan(
    @JsonProperty("attempt") Attempt attempt,
    @JsonProperty("identity") long identity,
    @JsonProperty("earlierLeaders") SortedSet<String> earlierLeaders,
    @JsonProperty("offices") SortedSet<String> offices,
    @JsonProperty("decisions") SortedMap<String, byte[]> decisions,
    @JsonProperty("files") SortedMap<String, String> files,
    @JsonProperty("overlapping") boolean signatures) {

  static RunPlan begunBy(Entry.Begin entry, Set<String> members) {
    return new RunPlan(
        entry.attempt(),
        entry.attempt().token(),
        new TreeSet<>(),
        new TreeSet<>(members),
        new TreeMap<>(),
        new TreeMap<>(),
        entry.overlapping());
  }

  Protocol protocol() {
    return signatures ? Protocol.SIGNATURES : Protocol.POSTINGS;
  }

  RunPlan resumedBy(Attempt next) {
    earlierLeaders.add(attempt.leader());
    return new RunPlan(next, identity, earlierLeaders, offices, decisions, files, signatures);
  }
}
