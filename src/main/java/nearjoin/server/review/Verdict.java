package nearjoin.server.review;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * What an auditor made of a pair or a cluster.
 *
 * @param by the name of the auditor's credential
 * @param run the run that the auditor was looking at
 */
public record Verdict(Finding finding, String note, String by, Instant at, long run) {
  static final int MAX_NOTE_CHARACTERS = 1000;

  public enum Finding {
    @JsonProperty("duplicate")
    DUPLICATE,
    @JsonProperty("distinct")
    DISTINCT,
    @JsonProperty("unsure")
    UNSURE
  }

  public Verdict {
    if (note.length() > MAX_NOTE_CHARACTERS) {
      throw new NearjoinException(
          ErrorCode.OVER_LIMIT,
          "A note has at most "
              + MAX_NOTE_CHARACTERS
              + " characters; found "
              + note.length()
              + ".");
    }
  }
}
