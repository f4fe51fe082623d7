package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A file that {@code load} has sent, or has begun to send.
 *
 * @param digest of its bytes or of its content
 * @param modifiedMillis 0, but in what release 0.4.0 noted
 * @param sequence the office's, after which any version is newer than the file
 */
public record LoadedFiles(
    @JsonProperty("digest") String digest,
    @JsonProperty("modified_millis") long modifiedMillis,
    @JsonProperty("sequence") long sequence) {
  /** Its digests have 16 digits, and today's a letter more. */
  boolean isOfRelease040() {
    return digest.length() == 16;
  }
}
