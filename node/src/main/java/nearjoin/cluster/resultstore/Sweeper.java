package nearjoin.cluster.resultstore;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.cluster.log.LogState;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Removes the files of a folder that the run log no longer names. A log that was lost, rolled back
 * or is another cluster's names none of them, though they may be the last copies. So the folder
 * keeps a mark of how far its log had come. If the log has not passed that, the files are only set
 * aside.
 */
public final class Sweeper {
  static final String SET_ASIDE = "set-aside";
  private static final System.Logger LOG = System.getLogger(Sweeper.class.getName());
  private static final String MARK_NAME = "log-mark";
  private static final FileFormat FORMAT = new FileFormat("log mark", 1);

  private final Disk disk;
  private final Path folder;

  /**
   * A point in a log's history: a number that only grows, and what the log named there.
   *
   * @param epoch see {@link LogState#lastEndedEpoch}. A mark trails the log, so once entries may
   *     have been lost, having passed it does not show that the log knows every file
   */
  public record Mark(long epoch, long number, String digest) {}

  public Sweeper(Disk disk, Path folder) {
    this.disk = disk;
    this.folder = folder;
  }

  /** The names of the folder's files. */
  public Set<String> list() {
    if (!Files.isDirectory(folder)) {
      return Set.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("[0-9a-f]{16}.*"))
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }

  /** Empty if it is missing or damaged. */
  public Optional<Mark> mark() {
    try {
      ByteReader in = new ByteReader(markFile().read());
      return Optional.of(new Mark(in.number(), in.number(), in.text()));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * Removes the files that are not wanted, and moves the mark.
   *
   * @param passedMark whether the log has passed the folder's mark
   */
  public void sweep(Set<String> wanted, Mark now, boolean passedMark) {
    try {
      for (String name : list().stream().filter(it -> !wanted.contains(it)).toList()) {
        if (passedMark || name.endsWith(SealedFile.PENDING_SUFFIX)) {
          disk.delete(folder.resolve(name));
        } else {
          setAside(name);
        }
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
    if (!mark().equals(Optional.of(now))) {
      markFile()
          .write(
              new ByteWriter()
                  .number(now.epoch())
                  .number(now.number())
                  .text(now.digest())
                  .toBytes());
    }
  }

  /** Puts a file back that was set aside, and says whether there was one. */
  public boolean bringBack(String name) {
    Path aside = folder.resolve(SET_ASIDE).resolve(name);
    try {
      if (!Files.exists(aside)) {
        return false;
      }
      disk.rename(aside, folder.resolve(name));
      disk.syncFolder(folder);
      return true;
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(aside, e);
    }
  }

  void setAside(String name) {
    Path aside = folder.resolve(SET_ASIDE);
    try {
      disk.createFolder(aside);
      disk.rename(folder.resolve(name), aside.resolve(name));
      disk.syncFolder(aside);
      disk.syncFolder(folder);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
    LOG.log(Level.WARNING, "The run log does not know {0}. It is kept in {1}.", name, aside);
  }

  private SealedFile markFile() {
    return new SealedFile(disk, folder.resolve(MARK_NAME), FORMAT);
  }
}
