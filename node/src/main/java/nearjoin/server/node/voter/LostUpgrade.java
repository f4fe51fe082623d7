package nearjoin.server.node.voter;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import nearjoin.cluster.log.Entry;
import nearjoin.cluster.log.LogState;
import nearjoin.cluster.log.Release;
import nearjoin.cluster.log.RunLog;

/**
 * Repeats an upgrade that the run log has lost, without waiting for absent members: all had this
 * release when it first ended. Below cluster version 4 the log takes in no former roster, and so
 * none of its revocations.
 */
final class LostUpgrade {
  private static final Release HAD = new Release(Release.THIS.name(), Release.FOURTH_VERSION);

  private final RunLog log;
  private final Lock repeating = new ReentrantLock();

  LostUpgrade(RunLog log) {
    this.log = log;
  }

  /** Voters must check in themselves, since their programs may have gone back with the log. */
  void repeat() throws InterruptedException {
    repeating.lockInterruptibly();
    try {
      for (String member : log.read(LogState::roster).members().keySet()) {
        if (log.read(state -> holdsUp(member, state))) {
          log.submit(new Entry.NoteRelease(member, HAD));
        }
      }
    } finally {
      repeating.unlock();
    }
  }

  private static boolean holdsUp(String member, LogState state) {
    return state.roster().clusterVersion() < HAD.version()
        && !state.roster().hasVoter(member)
        && state.members().release(member).filter(it -> it.version() >= HAD.version()).isEmpty();
  }
}
