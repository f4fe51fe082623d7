package nearjoin.cluster.log.ratis;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogState;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.NearjoinException;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** The state machine's snapshots on disk, and the syncs that Ratis leaves out. */
final class StateMachineFiles {
  private final Disk disk;
  private volatile SimpleStateMachineStorage snapshots = new SnapshotStorage();
  private volatile @Nullable RaftStorage storage;

  /** A state, and the last entry that it includes. */
  record Snapshot(LogState state, TermIndex last) {}

  StateMachineFiles(Disk disk) {
    this.disk = disk;
  }

  void open(RaftStorage raftStorage) throws IOException {
    snapshots.init(raftStorage);
    storage = raftStorage;
  }

  StateMachineStorage snapshots() {
    return snapshots;
  }

  Optional<Snapshot> readLatest() throws IOException {
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest != null) {
      LogState state = new SnapshotFile(disk, latest.getFile().getPath()).read();
      return Optional.of(new Snapshot(state, latest.getTermIndex()));
    }
    if (SnapshotFile.newestIn(folders().getStateMachineDir().toPath()).isPresent()) {
      throw new IOException("Ratis could not look for the snapshot");
    }
    return Optional.empty();
  }

  void write(byte[] state, TermIndex last) throws IOException {
    File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
    try {
      new SnapshotFile(disk, file.toPath()).write(state);
    } catch (NearjoinException e) {
      throw new IOException(e.getMessage(), e);
    }
    FileInfo written = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(written, last));
  }

  /** The latest snapshot's file, if it has been damaged or deleted since it was written. */
  Optional<Path> lostSnapshot() throws IOException {
    SingleFileSnapshotInfo latest = snapshots.getLatestSnapshot();
    return latest != null && new SnapshotFile(disk, latest.getFile().getPath()).isLost()
        ? Optional.of(latest.getFile().getPath())
        : Optional.empty();
  }

  /** Ratis would otherwise keep the old digest for a new snapshot of the same index. */
  void forgetDigests() throws IOException {
    SimpleStateMachineStorage renewed = new SnapshotStorage();
    renewed.init(Objects.requireNonNull(storage));
    snapshots = renewed;
  }

  void syncLogFolder() throws IOException {
    disk.syncFolder(folders().getCurrentDir().toPath());
  }

  /**
   * Ratis never syncs a snapshot that it has received. After the pause it moves the files into
   * place, deletes the older snapshots and purges the log, so a power cut could leave none intact.
   */
  void syncArrivedSnapshot() {
    Path folder = folders().getTmpDir().toPath();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        try (FileChannel channel = disk.open(file)) {
          channel.force(true);
        }
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  private RaftStorageDirectory folders() {
    return Objects.requireNonNull(storage).getStorageDir();
  }
}
