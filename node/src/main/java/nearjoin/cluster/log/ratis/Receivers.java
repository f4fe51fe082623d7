package nearjoin.cluster.log.ratis;

import java.util.function.Supplier;
import org.apache.ratis.server.protocol.RaftServerProtocol;

/** Where other voters' requests end up, once Ratis has started. */
record Receivers(
    RaftServerProtocol server,
    Follower follower,
    SnapshotInstaller snapshots,
    LocalMembership membership,
    VoteFile votes,
    Supplier<PeerLogStatus> own) {

  boolean isUnsureOfVoters() {
    return follower.isRewriting() || snapshots.isInstalling();
  }
}
