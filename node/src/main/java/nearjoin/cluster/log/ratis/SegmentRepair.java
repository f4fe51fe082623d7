package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import nearjoin.cluster.log.ratis.SegmentFile.Tail;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Leaves a log's files as one unbroken run of intact entries that follows its snapshot. Only other
 * voters can make good an end that is garbled or missing.
 */
record SegmentRepair(LogSetup setup, Disk disk) {

  /**
   * Throws {@code DAMAGED}, and changes nothing, if entries are missing before the last file.
   *
   * @return the term of the last entry, or 0
   */
  long repair(Path folder, long snapshotIndex) throws IOException {
    List<SegmentFile> all = SegmentFile.readAll(folder);
    // Ratis could append nothing to a file that ends before the snapshot.
    List<SegmentFile> kept =
        all.stream().filter(file -> !file.isEmpty() && file.next() > snapshotIndex).toList();
    requireUnbroken(kept, snapshotIndex);
    if (!setup.replicated() && !all.isEmpty() && all.getLast().tail() == Tail.GARBLED) {
      throw DiskErrors.damaged(
          all.getLast().path(), "entry " + all.getLast().next() + " cannot be read");
    }
    requireCommitted(kept.isEmpty() ? snapshotIndex : kept.getLast().next() - 1);
    for (SegmentFile file : all) {
      if (file.tail() != Tail.NOTHING) {
        new LogFolder(setup.folder()).keepCopyOf(file.path());
      }
      if (kept.contains(file)) {
        cutAndName(file, file.equals(kept.getLast()));
      } else {
        disk.delete(file.path());
      }
    }
    return kept.isEmpty() ? 0 : kept.getLast().lastTerm();
  }

  /** An only voter would elect itself, and give the lost entries' indexes to others. */
  void requireCommitted(long lastIndex) {
    LogPosition committed = setup.lastCommit().get();
    if (!setup.replicated()
        && !committed.equals(LogPosition.NONE)
        && lastIndex < committed.index()) {
      throw new NearjoinException(
          ErrorCode.DAMAGED,
          ("The run log in %s ends before entry %d, which this voter had acknowledged. Bring back its"
                  + " disk, or restore the voters. To give up the newest runs, verdicts and settings, trust this voter.")
              .formatted(setup.folder(), committed.index()));
    }
  }

  private static void requireUnbroken(List<SegmentFile> files, long snapshotIndex) {
    long expected = files.isEmpty() ? 0 : Math.min(files.getFirst().first(), snapshotIndex + 1);
    for (SegmentFile file : files) {
      if (file.first() != expected) {
        throw DiskErrors.damaged(file.path(), "it should begin with entry " + expected);
      }
      expected = file.next();
    }
  }

  /** Ratis cuts a file before it renames it, so after a power cut a name may promise too much. */
  private void cutAndName(SegmentFile file, boolean last) throws IOException {
    if (file.tail() != Tail.NOTHING) {
      try (FileChannel channel = disk.open(file.path(), StandardOpenOption.WRITE)) {
        channel.truncate(file.intactBytes()).force(true);
      }
    }
    Path name =
        last && !file.path().equals(file.closedName()) ? file.openName() : file.closedName();
    if (!file.path().equals(name)) {
      Files.move(file.path(), name);
    }
  }
}
