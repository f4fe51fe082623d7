package nearjoin.server.node.voter;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.cluster.log.Roster;
import nearjoin.cluster.log.ratis.ForeignLog;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/**
 * The run log of an office that no longer votes. An only voter begins no epochs, so nothing shows
 * whether its log goes on from this one. An office that takes the role from it starts empty.
 */
record FormerLog(String office, Path folder) {
  private static final System.Logger LOG = System.getLogger(FormerLog.class.getName());
  private static final FileFormat FORMAT = new FileFormat("former log", 1);

  /** The roster may only be old, so the log stays where it is. */
  void markUnlessVoter(Roster roster) {
    try {
      if (roster.version() > 0 && !roster.hasVoter(office) && Files.exists(folder) && !isMarked()) {
        marker().write(new byte[0]);
      }
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, "{0} The next change of members tries again.", e.getMessage());
    }
  }

  boolean isMarked() {
    return marker().exists();
  }

  /** Takes the mark off the closed log of an office that votes again. */
  void settle(Roster roster) {
    if (!roster.hasVoter(office) || !isMarked()) {
      return;
    }
    if (roster.voters().size() == 2) {
      ForeignLog.setAside(folder, "This run log is from an earlier time as a voter.");
      return;
    }
    try {
      Disk.REAL.delete(marker().path());
      Disk.REAL.syncFolder(folder);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  private SealedFile marker() {
    return new SealedFile(Disk.REAL, folder.resolve("former"), FORMAT);
  }
}
