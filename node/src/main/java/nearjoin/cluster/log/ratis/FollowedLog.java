package nearjoin.cluster.log.ratis;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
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

  private final SealedFile file;
  private final SealedFile inLog;
  private final boolean knownDisk;

  /**
   * Below 0 for a log that was empty on this disk, so that all it holds has come from the cluster.
   * That number is random, and is in the log's folder too. The logs of epoch 0 have 0.
   */
  private volatile Optional<Long> founding;

  private volatile Optional<Long> begun;

  FollowedLog(LogSetup setup) {
    Path log = setup.folder();
    file = new SealedFile(Disk.REAL, log.resolveSibling("followed-" + log.getFileName()), FORMAT);
    inLog = new SealedFile(Disk.REAL, log.resolve("begun"), FORMAT);
    knownDisk = setup.knownDisk();
    founding = read(file);
    begun = read(inLog);
  }

  /** Whether the rest of this disk has followed another log, or has never been in the cluster. */
  boolean doubts(PeerLogStatus log) {
    return log.isPastFounding()
        && founding
            .map(
                it ->
                    it < 0
                        ? !founding.equals(begun)
                        : it > 0 && log.founding() != 0 && log.founding() != it)
            .orElse(!knownDisk);
  }

  void noteEmpty() {
    if (begun.isEmpty() || !begun.equals(founding)) {
      long number = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, 0);
      begun = founding = Optional.of(number);
      write(inLog, number);
      write(file, number);
    }
  }

  void noteCaughtUp(PeerLogStatus own) {
    if (!founding.equals(Optional.of(own.founding()))) {
      founding = Optional.of(own.founding());
      write(file, own.founding());
    }
  }

  /** This only helps to tell logs apart, so a full disk need not keep the voter from working. */
  private static void write(SealedFile file, long number) {
    try {
      file.write(new ByteWriter().fixed(number, Long.BYTES).toBytes());
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
    }
  }

  private static Optional<Long> read(SealedFile file) {
    try {
      return file.exists()
          ? Optional.of(new ByteReader(file.read()).fixed(Long.BYTES))
          : Optional.empty();
    } catch (NearjoinException e) {
      LOG.log(Level.WARNING, e.getMessage());
      return Optional.empty();
    }
  }
}
