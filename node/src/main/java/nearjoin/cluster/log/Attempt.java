package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * One leader's go at a run. Beginning another fences it: its later entries are refused.
 *
 * @param token drawn at random by the leader
 */
public record Attempt(
    @JsonProperty("run") long run,
    @JsonProperty("leader") String leader,
    @JsonProperty("token") long token) {}
