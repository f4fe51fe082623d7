package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.Folders;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Hands a leader's snapshots to Ratis, in forms that it gets right.
 *
 * <p>A Ratis leader sends its newest list of voters along, and the receiver takes that list even if
 * it refuses the snapshot. A late one would replace a newer list, and one that is newer than the
 * snapshot is dropped by the next append, which leaves an old group. So that list is stripped, and
 * the snapshot's own is named once it is loaded.
 */
final class SnapshotInstaller {
  private final OpenLog log;
  private final Follower follower;
  private final Duration wait;
  private volatile boolean installing;

  SnapshotInstaller(OpenLog log, Follower follower, Duration wait) {
    this.wait = wait;
    this.log = log;
    this.follower = follower;
  }

  /** While true, the list of voters may be behind the log, and must not be stood on. */
  boolean isInstalling() {
    return installing;
  }

  synchronized InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    TermIndex last = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    meet(last, request);
    installing = true;
    try {
      InstallSnapshotReplyProto reply =
          log.server()
              .installSnapshot(
                  request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
      if (reply.getResult() == InstallSnapshotResult.SUCCESS
          && request.getSnapshotChunk().getDone()) {
        // A second snapshot that arrived while this one is loaded would never be loaded itself.
        log.awaitUntil(() -> log.machine().hasFinishedLoading(last.getIndex()), wait);
        nameVoters(last, request);
      }
      log.syncFolders();
      return reply;
    } finally {
      installing = false;
    }
  }

  /**
   * Ratis receives each try into a new folder, and leaves those that fail. A try that is under way
   * fails at its next chunk, and is repeated. The lock spares one that is being moved into place.
   */
  synchronized void deleteUnfinished() {
    Path received = log.division().getRaftStorage().getStorageDir().getTmpDir().toPath();
    try {
      Folders.delete(received);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(received, e);
    }
  }

  /**
   * Ratis installs a snapshot rightly only over a log that ends before it. A log that holds the
   * snapshot's last entry commits that instead, and one that holds another there is cut short.
   */
  private void meet(TermIndex last, InstallSnapshotRequestProto request) throws IOException {
    RaftLog entries = log.entries();
    if (last.getIndex() <= entries.getLastCommittedIndex()) {
      return;
    } else if (entries.contains(last)) {
      follower.append(
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(request.getServerRequest())
              .setLeaderTerm(request.getLeaderTerm())
              .setInitializing(true)
              .setPreviousLog(last.toProto())
              .setLeaderCommit(last.getIndex())
              .build());
    } else if (last.getIndex() < entries.getNextIndex()) {
      log.await(entries.truncate(last.getIndex()));
    }
  }

  /** Offers the snapshot again, empty, so that Ratis takes only the list that comes with it. */
  private void nameVoters(TermIndex last, InstallSnapshotRequestProto request) throws IOException {
    log.server()
        .installSnapshot(
            request.toBuilder()
                .setSnapshotChunk(SnapshotChunkProto.newBuilder().setTermIndex(last.toProto()))
                .setLastRaftConfigurationLogEntryProto(
                    log.machine()
                        .read(SnapshotFile::votersEntry)
                        .orElse(request.getLastRaftConfigurationLogEntryProto()))
                .build());
  }
}
