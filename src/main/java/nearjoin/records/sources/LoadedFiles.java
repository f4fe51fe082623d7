package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Files that {@code load} wrote in full.
 *
 * @param digest of their bytes, and of the options under which they were read
 * @param modifiedMillis when the newest of them was last saved, by the clock of their machine
 * @param sequence the office's sequence number afterwards
 */
public record LoadedFiles(
    @JsonProperty("digest") String digest,
    @JsonProperty("modified_millis") long modifiedMillis,
    @JsonProperty("sequence") long sequence) {}
