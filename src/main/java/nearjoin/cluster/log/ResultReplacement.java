package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * What an erasure makes of a kept run's facts.
 *
 * @param from the digest of its result before
 */
public record ResultReplacement(
    @JsonProperty("run") long run,
    @JsonProperty("from") String from,
    @JsonProperty("facts") RunReport.Published facts) {}
