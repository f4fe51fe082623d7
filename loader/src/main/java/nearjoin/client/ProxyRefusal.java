package nearjoin.client;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryAfter;

/** An answer that is not a node's, and so comes from a proxy in front of one. */
final class ProxyRefusal extends Exception {
  private static final int TIMEOUT = 408;
  private static final int TOO_LARGE = 413;
  private static final int TOO_MANY_REQUESTS = 429;

  /** A wrong header must not put a command to sleep for a day. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  private static final Pattern ANSWER = Pattern.compile("(?i)application/(jsonl?|yaml) *(;.*)?");
  private static final Pattern DOWNLOAD =
      Pattern.compile("(?i)(application/(jsonl|zip|zstd|octet-stream)|text/csv) *(;.*)?");

  private final int status;
  private final Duration retryAfter;

  private ProxyRefusal(int status, Duration retryAfter) {
    super("HTTP " + status);
    this.status = status;
    this.retryAfter = retryAfter;
  }

  /** The failure that the caller sees, which has the refusal as its cause. */
  static NearjoinException of(HttpResponse<?> answer) {
    int status = answer.statusCode();
    String server = "The server at " + answer.request().uri().getAuthority();
    ProxyRefusal cause = new ProxyRefusal(status, RetryAfter.in(answer.headers(), LONGEST_WAIT));
    long bytes = answer.request().bodyPublisher().map(it -> it.contentLength()).orElse(0L);
    return switch (status) {
      case TOO_LARGE ->
          new NearjoinException(
              ErrorCode.OVER_LIMIT,
              "%s refuses a request of %d bytes, which cannot be split (HTTP 413). Raise the proxy's limit: in nginx, client_max_body_size."
                  .formatted(server, bytes),
              cause);
      case TOO_MANY_REQUESTS ->
          new NearjoinException(
              ErrorCode.NOT_READY, server + " asks for fewer requests (HTTP 429).", cause);
      default ->
          new NearjoinException(
              status >= 500 || status == TIMEOUT ? ErrorCode.UNREACHABLE : ErrorCode.BAD_INPUT,
              server + " answered HTTP " + status + ", and not as nearjoin does.",
              cause);
    };
  }

  /** A proxy's page for signing in comes with status 200. */
  static boolean hasANodesType(HttpResponse<?> answer, boolean download) {
    String type = answer.headers().firstValue("Content-Type").orElse("");
    return (download ? DOWNLOAD : ANSWER).matcher(type).matches();
  }

  static boolean isForSize(NearjoinException failure) {
    return failure.getCause() instanceof ProxyRefusal refusal && refusal.status == TOO_LARGE;
  }

  /** Zero unless a proxy has said when to come back. */
  static Duration waitAfter(NearjoinException failure) {
    return failure.getCause() instanceof ProxyRefusal refusal ? refusal.retryAfter : Duration.ZERO;
  }
}
