package nearjoin.runlog.ratis;

import java.util.function.Supplier;
import org.apache.ratis.server.protocol.RaftServerProtocol;

/** Where other voters' requests end up, once Ratis has started. */
record Receivers(
    RaftServerProtocol server,
    Follower follower,
    SnapshotInstaller snapshots,
    OwnSeat seat,
    VoteFile votes,
    Supplier<Standing> own) {

  boolean isUnsureOfVoters() {
    return follower.isRewriting() || snapshots.isInstalling();
  }
}
