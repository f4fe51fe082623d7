package nearjoin.cluster.log.ratis;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;

/**
 * Which founding's log this voter last caught up with. It lies beside the log's folder, so that a
 * folder from elsewhere shows, also where two clusters have had one authority.
 */
final class FollowedLog {
  private static final System.Logger LOG = System.getLogger(FollowedLog.class.getName());
  private static final FileFormat FORMAT = new FileFormat("followed log", 1);

  /** A founding that breaks off can leave this many entries on a single voter. */
  private static final long UNFOUNDED_ENTRIES = 2;

  /** The log was empty on this disk, so all that it holds has come from the cluster. */
  private static final long BEGUN_HERE = 0;

  private final SealedFile file;
  private final boolean knownDisk;
  private volatile Optional<Long> founding;

  FollowedLog(LogSetup setup) {
    Path log = setup.folder();
    file = new SealedFile(Disk.REAL, log.resolveSibling("followed-" + log.getFileName()), FORMAT);
    knownDisk = setup.knownDisk();
    founding = read();
  }

  /** Whether the rest of this disk has followed another log, or has never been in the cluster. */
  boolean doubts(PeerLogStatus log) {
    return log.last().index() >= UNFOUNDED_ENTRIES
        && founding
            .map(it -> it != BEGUN_HERE && log.founding() != 0 && log.founding() != it)
            .orElse(!knownDisk);
  }

  /**
   * Takes a log that is empty or has caught up. This only helps to tell logs apart, so a full disk
   * need not keep the voter from working.
   */
  void note(PeerLogStatus own) {
    if (!founding.equals(Optional.of(own.founding()))) {
      founding = Optional.of(own.founding());
      try {
        file.write(new ByteWriter().number(own.founding()).toBytes());
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
    }
  }

  private Optional<Long> read() {
    try {
      return file.exists() ? Optional.of(new ByteReader(file.read()).number()) : Optional.empty();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
      return Optional.empty();
    }
  }
}
