package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.Folders;
import nearjoin.common.disk.SealedFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.SizeInBytes;

/**
 * Makes a log's folder agree with its newest snapshot, before Ratis opens it. Ratis takes and
 * installs a snapshot in several steps, and a power cut may fall between any two.
 */
final class LogStart {
  private LogStart() {}

  /**
   * Throws {@code DAMAGED} only for bytes that it has read and found wrong, or entries that are
   * missing from a folder that it has listed.
   */
  static void prepare(Path folder, LogSetup setup, Disk disk) throws IOException {
    SegmentRepair segments = new SegmentRepair(setup, disk);
    if (Files.notExists(folder)) {
      segments.requireCommitted(TermIndex.INITIAL_VALUE.getIndex());
      return;
    }
    Path current = folder.resolve("current");
    TermFile.resetIfUnreadable(current);
    // A log without a list of voters takes the roster's, which may have changed since the last
    // start.
    disk.delete(current.resolve("raft-meta.bootstrap"));
    try (RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(folder.toFile())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build()) {
      storage.initialize();
      FileUtils.deleteFully(storage.getStorageDir().getTmpDir());
      Path snapshotFolder = storage.getStorageDir().getStateMachineDir().toPath();
      settleSwap(snapshotFolder, disk);
      renewDigests(snapshotFolder, disk);
      Folders.sweep(snapshotFolder, name -> name.endsWith(SealedFile.PENDING_SUFFIX));
      TermIndex snapshot = TermIndex.INITIAL_VALUE;
      Optional<Path> newest = SnapshotFile.newestIn(snapshotFolder);
      if (newest.isPresent()) {
        restoreVoters(new SnapshotFile(disk, newest.get()), storage);
        snapshot = SnapshotFile.lastEntryOf(newest.get());
      } else {
        // The entries have every list of voters, and Ratis stops if this unchecked copy differs.
        disk.delete(current.resolve("raft-meta.conf"));
      }

      long lastTerm = segments.repair(current, snapshot.getIndex());
      TermFile.raiseTo(Math.max(lastTerm, snapshot.getTerm()), storage);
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
      for (Path file : files.filter(SnapshotFile::isSnapshot).toList()) {
        MD5FileUtil.computeAndSaveMd5ForFile(file.toFile());
      }
    }
  }

  /**
   * Ratis keeps the voters of purged entries in a file of their own, which it writes after the
   * snapshot and never checks. With that file old or lost, it would bring back an old group.
   */
  private static void restoreVoters(SnapshotFile snapshot, RaftStorage storage) throws IOException {
    LogEntryProto entry = SnapshotFile.votersEntry(snapshot.read()).orElse(null);
    if (entry != null) {
      ((RaftStorageImpl) storage).writeRaftConfiguration(entry);
    }
  }
}
