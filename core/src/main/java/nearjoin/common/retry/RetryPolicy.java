package nearjoin.common.retry;

import java.time.Duration;
import java.util.function.Consumer;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Repeats requests, with pauses that double from the first to the longest. Only a long wait
 * stretches them further; see {@link Backoff}.
 */
public record RetryPolicy(Duration firstPause, Duration longestPause) {
  private static final int MOST_DOUBLINGS = 20;

  /** One try. It must be safe to repeat. */
  public interface Request<T> {
    T make() throws InterruptedException;
  }

  /**
   * Waits, until interrupted, for as long as time or an operator may mend the failure. Any other
   * failure is thrown, at once or after a few tries; see {@link Outlook}.
   *
   * @param onFailure hears of each failure, for instance to show whom the caller waits for
   */
  public <T> T untilAnswered(Request<T> request, Consumer<NearjoinException> onFailure)
      throws InterruptedException {
    Backoff backoff = start();
    while (true) {
      try {
        return request.make();
      } catch (NearjoinException e) {
        onFailure.accept(e);
        backoff.after(e);
      }
    }
  }

  /**
   * For a caller that someone waits for. It repeats only what time alone may mend, and throws
   * {@code NOT_READY}, with the last reason, once the limit has passed.
   */
  public <T> T within(Duration limit, Request<T> request) throws InterruptedException {
    long end = System.nanoTime() + limit.toNanos();
    return untilAnswered(
        request,
        failure -> {
          if (!failure.code().mayPass()) {
            throw failure;
          } else if (System.nanoTime() - end > 0) {
            String reason = String.valueOf(failure.getMessage());
            throw new NearjoinException(ErrorCode.NOT_READY, reason, failure);
          }
        });
  }

  public Backoff start() {
    return new Backoff(this);
  }

  /** The pause that follows a failure, given how many came before it. */
  public Duration pause(int earlierFailures) {
    Duration doubled = firstPause.multipliedBy(1L << Math.min(earlierFailures, MOST_DOUBLINGS));
    return doubled.compareTo(longestPause) < 0 ? doubled : longestPause;
  }
}
