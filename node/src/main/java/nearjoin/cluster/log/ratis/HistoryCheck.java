package nearjoin.cluster.log.ratis;

import static nearjoin.cluster.log.Call.Nothing.NOTHING;

import java.util.Map;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.config.Timing;
import nearjoin.net.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that this voter's log is not the cluster's: it is another cluster's, or the others went
 * on without its newest entries. Such a log takes no more part, and is set aside once it is closed.
 */
final class HistoryCheck {
  private final Transport transport;
  private final Timing timing;
  private volatile @Nullable String whyDiverged;
  private volatile long followedTerm = -1;

  HistoryCheck(Transport transport, Timing timing) {
    this.transport = transport;
    this.timing = timing;
  }

  Optional<String> whyDiverged() {
    return Optional.ofNullable(whyDiverged);
  }

  /** Comes before anything that a leader sends is stored. It asks a leader of another epoch. */
  void requireFollowable(String leader, long leaderTerm, Receivers voter)
      throws InterruptedException {
    requireUndiverged();
    long epoch = Epochs.of(leaderTerm);
    if (leaderTerm == followedTerm) {
      return;
    }
    PeerLogStatus own = voter.own().get();
    if (leaderTerm < own.term()) {
      // Raft itself refuses this leader.
      return;
    } else if (!own.holdsNothing() && own.last().epoch() != epoch) {
      PeerLogStatus theirs = RaftRoutes.STATUS.ask(transport, leader, NOTHING, timing.patience());
      if (theirs.last().epoch() != epoch) {
        throw new NearjoinException(ErrorCode.NOT_READY, leader + " has lost the lead.");
      } else if (!own.canFollow(theirs)) {
        throw diverge("The leader " + leader + " did not go on from this voter's run log.");
      }
    }
    followedTerm = leaderTerm;
  }

  /**
   * Throws if two voters hold the logs of different clusters, for then no floor is sound. This
   * voter's log yields to one that a majority holds. Half the voters will do if another is empty,
   * as a newcomer is during a replacement.
   */
  void requireOneHistory(Map<String, PeerLogStatus> voters, int voterCount) {
    boolean someEmpty = voters.values().stream().anyMatch(PeerLogStatus::holdsNothing);
    int needed = (voterCount - (someEmpty ? 1 : 0)) / 2 + 1;
    voters.forEach(
        (name, log) -> {
          long holders =
              voters.values().stream()
                  .filter(other -> !other.holdsNothing() && !other.sharesNothingWith(log))
                  .count();
          if (isForeignTo(log, voters) && holders >= needed) {
            throw diverge("Most voters hold another run log than this one, as " + name + " does.");
          }
        });
    requireUndoubted(voters, voterCount, needed);
    voters.forEach(
        (one, log) ->
            voters.forEach(
                (other, otherLog) -> {
                  if (log.sharesNothingWith(otherLog)) {
                    throw new NearjoinException(
                        ErrorCode.NOT_READY,
                        "%s and %s hold the run logs of different clusters. Stop the wrong one, and move its run-log folder away."
                            .formatted(one, other));
                  }
                }));
  }

  /** Where counting decides nothing, a log that its own disk doubts yields to one that is not. */
  private void requireUndoubted(Map<String, PeerLogStatus> voters, int voterCount, int needed) {
    PeerLogStatus own = voters.get(transport.self());
    if (own != null
        && own.doubted()
        && voters.size() >= voterCount
        && voters.values().stream()
                .filter(it -> !it.holdsNothing() && !it.sharesNothingWith(own))
                .count()
            < needed
        && voters.values().stream().anyMatch(it -> it.sharesNothingWith(own) && !it.doubted())) {
      throw diverge("This run log is not the one that this voter has followed.");
    }
  }

  /** Whether this voter, if it is among those that answered, has nothing in common with the log. */
  boolean isForeignTo(PeerLogStatus log, Map<String, PeerLogStatus> voters) {
    PeerLogStatus own = voters.get(transport.self());
    return own != null && own.sharesNothingWith(log);
  }

  NearjoinException diverge(String why) {
    whyDiverged = why;
    return new NearjoinException(ErrorCode.NOT_READY, why);
  }

  private void requireUndiverged() {
    String why = whyDiverged;
    if (why != null) {
      throw new NearjoinException(ErrorCode.NOT_READY, why);
    }
  }
}
