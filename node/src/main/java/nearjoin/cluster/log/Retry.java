package nearjoin.cluster.log;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;

/** Repeats a request for as long as an election may be the reason that it fails. */
public final class Retry {
  /** Bound for a caller that will ask again by itself, and so waits no longer for a leader. */
  public static final ScopedValue<Duration> LEADER_WAIT = ScopedValue.newInstance();

  private Retry() {}

  /** One try. It must be safe to repeat. */
  public interface Request<T> {
    T make() throws InterruptedException;
  }

  /** Throws {@code NOT_READY}, with the last reason, after {@link Timing#leaderWait}. */
  public static <T> T within(Timing timing, Request<T> request) throws InterruptedException {
    return within(timing, timing.leaderWait(), request);
  }

  /** The same where only a leader is awaited, so that {@link #LEADER_WAIT} can cut it short. */
  public static <T> T untilLed(Timing timing, Request<T> request) throws InterruptedException {
    Duration usual = timing.leaderWait();
    return within(timing, Collections.min(List.of(usual, LEADER_WAIT.orElse(usual))), request);
  }

  /** For a voter's answer to a node that asks in such a loop. Their waits would add up. */
  public static <Q, A> Call.Answerer<Q, A> leftToCaller(
      Timing timing, Call.Answerer<Q, A> answerer) {
    return (caller, question) ->
        ScopedValue.where(LEADER_WAIT, timing.slowLeader())
            .call(() -> answerer.answer(caller, question));
  }

  private static <T> T within(Timing timing, Duration limit, Request<T> request)
      throws InterruptedException {
    return new RetryPolicy(timing.pause(), timing.pause()).within(limit, request::make);
  }
}
