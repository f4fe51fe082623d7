package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.DiskErrors;

/** The folder of a voter's log, and beside it those that could not be opened. */
record LogFolder(Path path) {
  private static final long ROOM_TO_OPEN_BYTES = 16 << 20;

  /** Bounds a fault that moving the log does not cure. */
  private static final int MOST_SET_ASIDE = 8;

  /**
   * Moves the log away, so that the voter starts as on an empty disk. On a full disk the log is
   * likely to be intact, and stays.
   *
   * @return whether it was moved
   */
  boolean setAside() {
    try {
      if (count() == MOST_SET_ASIDE
          || Files.notExists(path)
          || Files.getFileStore(path).getUsableSpace() < ROOM_TO_OPEN_BYTES) {
        return false;
      }
      Files.move(path, aside(count()));
      return true;
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  boolean wasSetAside() {
    return count() > 0;
  }

  private int count() {
    int count = 0;
    while (Files.exists(aside(count))) {
      count++;
    }
    return count;
  }

  private Path aside(int number) {
    return path.resolveSibling(path.getFileName() + ".damaged-" + number);
  }
}
