package nearjoin.join.signatures.lookup;

import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.RecordChecks;
import nearjoin.records.store.Position;
import nearjoin.records.store.Snapshot;
import nearjoin.records.store.Snapshots;

/**
 * Also opens a cutoff from before an accepted loss, if the loss took only later writes. The running
 * hash proves that.
 */
record SurvivingHistory(Snapshots store, RecordChecks.Context cluster) implements Snapshots {
  @Override
  public Snapshot at(Position cutoff) {
    int now = cluster.position().incarnation();
    if (cutoff.incarnation() >= now) {
      return store.at(cutoff);
    }
    try {
      return store.at(
          new Position(
              now, cutoff.sequence(), cutoff.runningHash(), cutoff.records(), cutoff.dataBytes()));
    } catch (NearjoinException e) {
      throw e.code() != ErrorCode.RECORDS_LOST
          ? e
          : new NearjoinException(
              ErrorCode.STATE_LOST,
              "An accepted loss took records that it had signed. The next run signs what is left.",
              e);
    }
  }
}
