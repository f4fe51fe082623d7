package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * How far a source is behind its database's log.
 *
 * @param seconds since its position last moved
 * @param bytes as {@code sync} last saw them; they grow unseen while it is stopped
 * @param unlogged see {@link Checkpoint}
 */
public record LogLag(
    @JsonProperty("seconds") long seconds,
    @JsonProperty("bytes") long bytes,
    @JsonProperty("unlogged") long unlogged) {}
