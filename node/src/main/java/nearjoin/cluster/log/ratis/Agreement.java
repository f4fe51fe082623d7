package nearjoin.cluster.log.ratis;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.StateDigest;
import nearjoin.cluster.log.StateMark;
import org.jspecify.annotations.Nullable;

/**
 * Whether this voter's state is the leader's. Every barrier carries the leader's {@link StateMark},
 * and every read waits for a barrier, so a voter that differs stops before it answers. The {@link
 * LogStateMachine}'s lock guards this.
 */
final class Agreement {

  /** Far more than can be logged between a barrier's making and its place in the log. */
  private static final int REMEMBERED_CHANGES = 4096;

  private final StateDigest digest = new StateDigest();
  private final NavigableMap<Long, Long> digestsByIndex = new TreeMap<>();
  private long lastAdopted;

  /** Null at cluster version 1, whose entries carry no mark. */
  @Nullable StateMark mark(LogState state, long appliedIndex) {
    return digestsByIndex.isEmpty() || state.roster().clusterVersion() < Release.SECOND_VERSION
        ? null
        : new StateMark(Release.THIS.name(), appliedIndex, digestsByIndex.lastEntry().getValue());
  }

  void changed(LogState state, long index) {
    if (state.reconciliation().lastAdopted() != lastAdopted) {
      lastAdopted = state.reconciliation().lastAdopted();
      forget();
    }
    digestsByIndex.put(index, digest.of(state));
    if (digestsByIndex.size() > REMEMBERED_CHANGES) {
      digestsByIndex.pollFirstEntry();
    }
  }

  /** Releases may hold more or less in their states, so only marks of this one count. */
  boolean contradicts(StateMark leaders) {
    Map.Entry<Long, Long> own = digestsByIndex.floorEntry(leaders.index());
    return own != null
        && leaders.release().equals(Release.THIS.name())
        && own.getValue() != leaders.digest();
  }

  /** For a state that has been replaced. */
  void forget() {
    digestsByIndex.clear();
  }
}
