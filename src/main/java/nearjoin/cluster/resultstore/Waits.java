package nearjoin.cluster.resultstore;

import nearjoin.common.retry.RetryPolicy;

/** How a caller waits for a voter, and shows that it does. */
public interface Waits {
  /** Repeats a request to a node while that can help. */
  <T> T insist(String node, RetryPolicy.Request<T> request) throws InterruptedException;

  /** The node is no longer waited for. */
  void arrived(String node);
}
