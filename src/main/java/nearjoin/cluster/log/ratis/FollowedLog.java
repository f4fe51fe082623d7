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
        && founding.map(it -> log.founding() != 0 && log.founding() != it).orElse(!knownDisk);
  }

  /** It only helps to tell logs apart, so a full disk need not keep the voter from working. */
  void note(PeerLogStatus caughtUp) {
    if (!founding.equals(Optional.of(caughtUp.founding()))) {
      founding = Optional.of(caughtUp.founding());
      try {
        file.write(new ByteWriter().number(caughtUp.founding()).toBytes());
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
