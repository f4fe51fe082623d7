package nearjoin.cluster.log;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A voter's {@link StateDigest} after one entry.
 *
 * @param release only voters of one release can compare, since a later one may keep more
 */
public record StateMark(
    @JsonProperty("release") String release,
    @JsonProperty("index") long index,
    @JsonProperty("digest") long digest) {}
