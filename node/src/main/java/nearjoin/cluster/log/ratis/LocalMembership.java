package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * This voter's place in its newest list of voters. One that is being removed cannot be elected, but
 * until that change is committed, an election may need its vote.
 */
final class LocalMembership {
  private final ClientId client = ClientId.randomId();
  private final OpenLog log;
  private final RaftPeerId self;
  private boolean mayBeHeldBack;

  LocalMembership(OpenLog log) {
    this.log = log;
    this.self = log.server().getId();
  }

  /** See {@link PeerLogStatus#inReconfiguration}. */
  boolean isInReconfiguration() {
    RaftConfiguration group = log.division().getRaftConf();
    Collection<RaftPeer> before = group.getPreviousPeers();
    return !isAmong(group.getCurrentPeers()) || (!before.isEmpty() && !isAmong(before));
  }

  LogPosition endOfLog() {
    return Stream.of(log.entries().getLastEntryTermIndex(), applied())
        .map(LogPosition::of)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /**
   * How far a log must reach to get this voter's vote. As a rule that is the end of its own.
   *
   * <p>A leaving voter that alone held the newest entries would so refuse every candidate. It asks
   * only for the last list that names it, and for what it knows to be committed. That list has 2k
   * voters and the next 2k - 1. Whatever was committed under either is held by k of those 2k - 1,
   * and a winner needs the votes of k of them. So one of the others refuses a log that lacks it.
   */
  LogPosition leastForVote() {
    Collection<RaftPeer> voters = log.division().getRaftConf().getCurrentPeers();
    if (isAmong(voters) || voters.size() % 2 == 0) {
      return endOfLog();
    }
    for (long index = log.entries().getNextIndex() - 1; index > applied().getIndex(); index--) {
      try {
        LogEntryProto entry = log.entries().get(index);
        if (entry != null && isNamedBy(entry)) {
          return new LogPosition(entry.getTerm(), index);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return LogPosition.of(applied());
  }

  /**
   * Ratis shuts down when it stands for election on a list that leaves it out. Reopened, this voter
   * would have no floor, and so no vote, until the leader that fell silent was back.
   */
  void standOnlyIfListed() {
    boolean unlisted = !isAmong(log.division().getRaftConf().getCurrentPeers());
    if (unlisted || mayBeHeldBack) {
      mayBeHeldBack = true;
      try {
        boolean done =
            log.await(log.server().leaderElectionManagementAsync(holdBack(unlisted))).isSuccess();
        mayBeHeldBack = unlisted || !done;
      } catch (IOException _) {
        // Ratis is not running its timer. The next request from a leader tries again.
      }
    }
  }

  /** Ratis's close waits neither for a candidate that wins nor for a leader that commits. */
  void standNoMore() {
    try {
      log.await(log.server().leaderElectionManagementAsync(holdBack(true)));
      log.stepDown();
    } catch (IOException _) {
      // Ratis has shut itself down.
    }
  }

  private LeaderElectionManagementRequest holdBack(boolean pause) {
    RaftGroupId group = log.division().getMemberId().getGroupId();
    long call = CallId.getAndIncrement();
    return pause
        ? LeaderElectionManagementRequest.newPause(client, self, group, call)
        : LeaderElectionManagementRequest.newResume(client, self, group, call);
  }

  private TermIndex applied() {
    return log.machine().getLastAppliedTermIndex();
  }

  private boolean isNamedBy(LogEntryProto entry) {
    return entry.getConfigurationEntry().getPeersList().stream()
        .anyMatch(voter -> voter.getId().equals(self.toByteString()));
  }

  private boolean isAmong(Collection<RaftPeer> voters) {
    return voters.stream().map(RaftPeer::getId).anyMatch(self::equals);
  }
}
