package nearjoin.records.store;

import java.nio.file.Path;
import java.util.List;

/** One generation of an office's log: its copies on disk, and its index. */
record Log(StoreFolders folders, long generation, LogIndex index) {
  List<Path> files() {
    return folders.logs(generation);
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
