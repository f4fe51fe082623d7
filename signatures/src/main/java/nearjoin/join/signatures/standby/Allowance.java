package nearjoin.join.signatures.standby;

import nearjoin.join.signatures.messages.CopyOrders;

/** The bytes that a head may still send to one standby in this run. Safe for many threads. */
final class Allowance {
  private CopyOrders.Limit limit;
  private long spentBytes;

  Allowance(CopyOrders.Limit first) {
    limit = first;
  }

  synchronized void follow(CopyOrders.Limit next) {
    spentBytes = next.run() == limit.run() ? spentBytes : 0;
    limit = next;
    notifyAll();
  }

  /**
   * Returns false, and spends nothing, once none is left. The last message may pass the limit.
   *
   * @param leastBytes holds in place of a lower limit
   */
  synchronized boolean spend(long bytes, long leastBytes) {
    if (spentBytes >= Math.max(leastBytes, limit.bytes())) {
      return false;
    }
    spentBytes += bytes;
    return true;
  }

  synchronized void awaitSome() throws InterruptedException {
    while (spentBytes >= limit.bytes()) {
      wait();
    }
  }
}
