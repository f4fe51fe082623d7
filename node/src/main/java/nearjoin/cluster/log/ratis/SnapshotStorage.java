package nearjoin.cluster.log.ratis;

import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Until there is a snapshot, Ratis lists the folder during appends. If the first is written just
 * after a listing, its own storage throws, and the follower's log stops until it is reopened.
 */
final class SnapshotStorage extends SimpleStateMachineStorage {
  private @Nullable SingleFileSnapshotInfo latest;

  @Override
  public synchronized @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
      @Nullable SingleFileSnapshotInfo found) {
    if (found != null) {
      latest = super.updateLatestSnapshot(found);
    }
    return latest;
  }
}
