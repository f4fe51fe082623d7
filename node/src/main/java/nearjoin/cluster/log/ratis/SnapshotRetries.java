package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.retry.RetryPolicy;
import nearjoin.config.Timing;

/**
 * Comes between two tries to send a snapshot. A Ratis leader would repeat at once, and for ever if
 * its own file is at fault.
 */
final class SnapshotRetries {
  private static final System.Logger LOG = System.getLogger(SnapshotRetries.class.getName());

  private final LogStateMachine machine;
  private final RetryPolicy pauses;
  private final Map<String, Integer> failures = new ConcurrentHashMap<>();

  SnapshotRetries(LogStateMachine machine, Timing timing) {
    this.machine = machine;
    pauses = new RetryPolicy(timing.pause(), timing.election());
  }

  void failed(String follower) {
    try {
      machine.renewSnapshotIfLost();
    } catch (IOException | NearjoinException e) {
      LOG.log(Level.WARNING, "Cannot check or renew the run log''s snapshot: {0}", e.getMessage());
    }
    try {
      Thread.sleep(pauses.pause(failures.merge(follower, 1, Integer::sum) - 1));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void succeeded(String follower) {
    failures.remove(follower);
  }
}
