package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;

/** The folder of a voter's log, and beside it what the voter could not use. None is deleted. */
record LogFolder(Path path) {
  private static final System.Logger LOG = System.getLogger(LogFolder.class.getName());
  private static final String DAMAGED = "damaged";

  /** Bounds a fault that moving the log does not cure. */
  private static final int MOST_DAMAGED = 8;

  /**
   * Moves a damaged log away, so that the voter starts as on an empty disk.
   *
   * @return whether it was moved
   */
  boolean setAsideAsDamaged() {
    if (Files.exists(beside(DAMAGED, MOST_DAMAGED - 1))) {
      return false;
    }
    moveTo(unused(DAMAGED));
    return true;
  }

  /** Moves away an intact log that the cluster has not gone on from. */
  void setAsideAsDiverged(String why) {
    Path aside = unused("diverged");
    moveTo(aside);
    LOG.log(Level.WARNING, "{0} It is kept as {1}, and this voter catches up anew.", why, aside);
  }

  /** Keeps a file whose end is about to be cut off. */
  void keepCopyOf(Path file) throws IOException {
    Path copy = unused("cut");
    Files.copy(file, copy);
    LOG.log(Level.WARNING, "The end of {0} cannot be read. It is kept in {1}.", file, copy);
  }

  boolean wasDamaged() {
    return Files.exists(beside(DAMAGED, 0));
  }

  private void moveTo(Path aside) {
    try {
      Files.move(path, aside);
      Disk.REAL.syncFolder(aside.resolveSibling("."));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  private Path unused(String kind) {
    int number = 0;
    while (Files.exists(beside(kind, number))) {
      number++;
    }
    return beside(kind, number);
  }

  private Path beside(String kind, int number) {
    return path.resolveSibling(path.getFileName() + "." + kind + "-" + number);
  }
}
