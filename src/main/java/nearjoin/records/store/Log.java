package nearjoin.records.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.List;
import nearjoin.common.disk.DiskErrors;

/** One generation of an office's log: its copies on disk, and its index. */
record Log(StoreFolders folders, long generation, LogIndex index) {
  List<Path> files() {
    return folders.logs(generation);
  }

  /** When this generation was written first. */
  Instant begunAt() {
    Path file = files().getFirst();
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).creationTime().toInstant();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(file, e);
    }
  }

  /**
   * A compacted log is numbered by its horizon, not counted. So one that a stale disk brings back
   * is not mistaken for a diverged copy of a later compaction. An erasure keeps the horizon, and is
   * numbered by its last write.
   */
  Log successor(LogIndex compacted) {
    boolean sameHorizon = compacted.horizon().equals(index.horizon());
    Position mark = sameHorizon ? compacted.position() : compacted.horizon();
    return new Log(folders, Math.max(generation + 1, mark.sequence()), compacted);
  }
}
