package nearjoin.cluster.resultstore;

import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;

/** How a caller waits for a voter, and shows that it does. */
public interface Waits {
  /** Repeats a request to a node while that can help. */
  <T> T retryUntilSuccess(String node, RetryPolicy.Request<T> request) throws InterruptedException;

  /** The node is no longer waited for. */
  void arrived(String node);

  /** For work that is simply tried again later. It waits out an election, and no more. */
  static Waits briefly(Timing timing) {
    return new Waits() {
      @Override
      public <T> T retryUntilSuccess(String node, RetryPolicy.Request<T> request)
          throws InterruptedException {
        return timing.retries().within(timing.leaderWait(), request);
      }

      @Override
      public void arrived(String node) {}
    };
  }
}
