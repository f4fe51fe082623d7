package nearjoin.common.retry;

import java.net.http.HttpHeaders;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;

/** The HTTP header {@code Retry-After}, which has seconds or a date (RFC 9110, 10.2.3). */
public final class RetryAfter {
  private RetryAfter() {}

  /** Zero if it is absent or malformed. */
  public static Duration in(HttpHeaders headers, Duration longest) {
    String value = headers.firstValue("Retry-After").orElse("0");
    try {
      long seconds =
          value.matches("[0-9]{1,18}")
              ? Long.parseLong(value)
              : Instant.now()
                      .until(DateTimeFormatter.RFC_1123_DATE_TIME.parse(value, Instant::from))
                      .toSeconds()
                  + 1;
      return Duration.ofSeconds(Math.clamp(seconds, 0, longest.toSeconds()));
    } catch (DateTimeException _) {
      return Duration.ZERO;
    }
  }
}
