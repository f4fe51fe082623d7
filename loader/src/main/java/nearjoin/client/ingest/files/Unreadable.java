package nearjoin.client.ingest.files;

import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Explains why a format's library gave up. On a damaged file, one may throw anything. */
public final class Unreadable {
  private Unreadable() {}

  public static NearjoinException as(String format, Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof NearjoinException explained) {
        return explained;
      } else if (cause instanceof OutOfMemoryError) {
        return new NearjoinException(
            ErrorCode.OVER_LIMIT,
            "The file is damaged, or needs more memory, as in NEARJOIN_JAVA_OPTS=-Xmx8g.");
      }
    }
    String reason = Objects.requireNonNullElse(failure.getMessage(), "it is damaged");
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "The file cannot be read as %s (%.300s). Get a whole copy, or one in CSV."
            .formatted(format, reason));
  }
}
