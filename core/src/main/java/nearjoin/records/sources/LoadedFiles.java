package nearjoin.records.sources;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A file that {@code load} has sent, or has begun to send.
 *
 * @param digest of its bytes or of its content
 * @param modifiedMillis the file's time in what release 0.4.0 noted, and otherwise {@link #touch}
 * @param sequence the office's, after which any version is newer than the file
 */
public record LoadedFiles(
    @JsonProperty("digest") String digest,
    @JsonProperty("modified_millis") long modifiedMillis,
    @JsonProperty("sequence") long sequence) {
  /**
   * The office's last write without a number at the time of {@code sequence}. It has no field of
   * its own, since earlier releases refuse a note or a register with one that they do not know.
   */
  public long touch() {
    return modifiedMillis;
  }

  /** After a restore, the stamps of the lost touches are given out again. */
  LoadedFiles withTouchAtMost(long last) {
    return touch() > last && digest.matches("[a-z][0-9a-f]{16}")
        ? new LoadedFiles(digest, last, sequence)
        : this;
  }

  /** Its digests have 16 digits, and today's a letter more. */
  boolean isOfRelease040() {
    return digest.length() == 16;
  }
}
