package nearjoin.net.transport;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Notices when a node's own link is crowded. When hundreds of connections fill a real link, its
 * queue drops packets, and TCP leaves the unlucky ones silent for many seconds. The link's speed is
 * unknown, so a second counts as crowded if it carried bulk for many peers.
 */
final class CongestionDetector {
  private static final int MANY_PEERS = 8;
  private static final int BULK_BYTES = 64_000;
  private static final long MOST_GRACE_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Set<String> peers = new HashSet<>();
  private long bytes;
  private long secondStartNanos;
  private long crowdedNanos;

  CongestionDetector(long nowNanos) {
    secondStartNanos = nowNanos;
    crowdedNanos = nowNanos;
  }

  synchronized void note(String peer, int carriedBytes, long nowNanos) {
    if (nowNanos - secondStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
      secondStartNanos = nowNanos;
      peers.clear();
      bytes = 0;
    }
    bytes += carriedBytes;
    if (peers.size() < MANY_PEERS) {
      peers.add(peer);
    } else if (bytes >= BULK_BYTES) {
      crowdedNanos = nowNanos;
    }
  }

  /**
   * The extra patience due to a peer that has been quiet since then. TCP doubles its pause after
   * each loss, so its next try may come as long after the congestion as the congestion lasted.
   */
  synchronized long graceNanos(long quietSinceNanos) {
    return Math.clamp(2 * (crowdedNanos - quietSinceNanos), 0, MOST_GRACE_NANOS);
  }
}
