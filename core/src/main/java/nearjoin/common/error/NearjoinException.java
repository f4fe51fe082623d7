package nearjoin.common.error;

import org.jspecify.annotations.Nullable;

/** A failure whose message is fit for a user: what was expected, what was found, and where. */
public final class NearjoinException extends RuntimeException {
  private final ErrorCode code;

  public NearjoinException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public NearjoinException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }
}
