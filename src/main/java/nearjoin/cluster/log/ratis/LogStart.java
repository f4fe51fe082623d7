package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;
import nearjoin.common.disk.SealedFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;

/**
 * Makes a log's folder agree with its newest snapshot, before Ratis opens it. Ratis takes and
 * installs a snapshot in several steps, and a power cut may fall between any two.
 */
final class LogStart {
  private static final SizeInBytes LARGEST_ENTRY =
      SizeInBytes.valueOf(2L * RatisSettings.MAX_ENTRY_BYTES);

  private LogStart() {}

  /** Throws if the snapshot is damaged, or the entries that follow it are missing. */
  static void prepare(Path folder, CorruptionPolicy policy, Disk disk) throws IOException {
    if (Files.notExists(folder)) {
      return;
    }
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(folder.toFile())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setLogCorruptionPolicy(policy)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build()) {
      storage.initialize();
      FileUtils.deleteFully(storage.getStorageDir().getTmpDir());
      Path snapshotFolder = storage.getStorageDir().getStateMachineDir().toPath();
      settleSwap(snapshotFolder, disk);
      renewDigests(snapshotFolder, disk);
      Folders.sweep(snapshotFolder, name -> name.endsWith(SealedFile.PENDING_SUFFIX));
      SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
      snapshots.init(storage);
      SingleFileSnapshotInfo snapshot = snapshots.getLatestSnapshot();
      if (snapshot != null) {
        restoreVoters(new SnapshotFile(disk, snapshot.getFile().getPath()), storage);
      }
      joinEntriesTo(snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex(), storage);
    }
  }

  /** To install a snapshot, Ratis moves the old folder away, and only then the new one in. */
  private static void settleSwap(Path snapshots, Disk disk) throws IOException {
    try (DirectoryStream<Path> movedAway =
        Files.newDirectoryStream(snapshots.getParent(), snapshots.getFileName() + ".tmp*")) {
      for (Path old : movedAway) {
        if (Files.exists(snapshots)) {
          FileUtils.deleteFully(old);
        } else {
          disk.rename(old, snapshots);
        }
      }
    }
  }

  /**
   * Ratis passes over a snapshot whose digest file is missing, and can never send one whose digest
   * is damaged. The snapshot has checksums of its own.
   */
  private static void renewDigests(Path snapshots, Disk disk) throws IOException {
    disk.createFolder(snapshots);
    try (Stream<Path> files = Files.list(snapshots)) {
      for (Path file : files.filter(LogStart::isSnapshot).toList()) {
        MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
      }
    }
  }

  private static boolean isSnapshot(Path file) {
    return SimpleStateMachineStorage.SNAPSHOT_REGEX
        .matcher(file.getFileName().toString())
        .matches();
  }

  /**
   * Ratis keeps the voters of purged entries in a file of their own, which it writes after the
   * snapshot and never checks. With that file old or lost, it would bring back an old group.
   */
  private static void restoreVoters(SnapshotFile snapshot, RaftStorage storage) throws IOException {
    LogEntryProto entry = SnapshotFile.votersEntry(snapshot.read()).orElse(null);
    if (entry != null) {
      RaftStorageImpl files = (RaftStorageImpl) storage;
      files.writeRaftConfiguration(entry);
      // Ratis only logs a write that fails.
      if (!LogProtoUtils.toRaftConfiguration(entry).equals(files.readRaftConfiguration())) {
        throw new IOException("Cannot write the list of voters");
      }
    }
  }

  /**
   * Ratis could append nothing to a file that ends before the snapshot, so those are deleted. And
   * it finds a gap between two files, but would wait for ever on one before the first.
   */
  private static void joinEntriesTo(long snapshotIndex, RaftStorage storage) throws IOException {
    for (LogSegmentPath file : LogSegmentPath.getLogSegmentPaths(storage)) {
      LongSummaryStatistics indexes = readableIndexes(file, storage.getLogCorruptionPolicy());
      if (indexes.getCount() == 0 || indexes.getMax() < snapshotIndex) {
        Files.delete(file.getPath());
      } else if (indexes.getMin() > snapshotIndex + 1) {
        throw new IOException(
            "Entries %d to %d are missing".formatted(snapshotIndex + 1, indexes.getMin() - 1));
      } else {
        return;
      }
    }
  }

  private static LongSummaryStatistics readableIndexes(LogSegmentPath file, CorruptionPolicy policy)
      throws IOException {
    LongSummaryStatistics indexes = new LongSummaryStatistics();
    LogSegment.readSegmentFile(
        file.getPath().toFile(),
        file.getStartEnd(),
        LARGEST_ENTRY,
        policy,
        null,
        entry -> indexes.accept(entry.getIndex()));
    return indexes;
  }
}
