package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.SortedMap;

/**
 * What is verified so far, for the newest run that is not complete. Only the leader that made it is
 * sure to hold its files. Promise 1 does not cover it, and no default read returns it.
 *
 * @param behind the offices that it has as of an earlier run, each with that run, or 0 for none
 * @param lackingOffices those, and any others whose pairs may be missing
 * @param lackingCells the owner of each cell whose pairs may be missing
 */
public record InterimResult(
    @JsonProperty("run") long run,
    @JsonProperty("digest") String digest,
    @JsonProperty("pairs") long pairs,
    @JsonProperty("atMillis") long atMillis,
    @JsonProperty("behind") SortedMap<String, Long> behind,
    @JsonProperty("lackingOffices") List<String> lackingOffices,
    @JsonProperty("lackingCells") SortedMap<Integer, String> lackingCells) {}
