package nearjoin.cluster.log;

import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;

/** Repeats a request for as long as an election may be the reason that it fails. */
public final class Retry {

  private Retry() {}

  /** One try. It must be safe to repeat. */
  public interface Request<T> {
    T make() throws InterruptedException;
  }

  /** Throws {@code NOT_READY}, with the last reason, after {@link Timing#leaderWait}. */
  public static <T> T within(Timing timing, Request<T> request) throws InterruptedException {
    return new RetryPolicy(timing.pause(), timing.pause())
        .within(timing.leaderWait(), request::make);
  }
}
