package nearjoin.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import nearjoin.cli.text.Terminal;
import nearjoin.common.disk.Containment;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Where a backup goes. An earlier one there may be the last copy of what the cluster has just lost,
 * so it is overwritten only by a backup that is proven to continue it.
 */
public final class BackupFile implements AutoCloseable {
  private final Path file;
  private final Path folder;
  private final BackupLock lock;

  public interface Comparison {
    Containment compare(Path earlier, Path later) throws IOException, InterruptedException;
  }

  public BackupFile(Path file, boolean overwrite) throws IOException {
    this.file = file;
    if (Files.isDirectory(file)) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, file + " is a folder. Name a file in it.");
    }
    folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(folder)) {
      Disk.REAL.createFolder(folder);
    }
    lock = new BackupLock(file);
    if (Files.exists(file) && !overwrite) {
      lock.close();
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, file + " exists. Choose another name, or add --overwrite.");
    }
  }

  /** Takes the new backup until it is committed. */
  public Path pending() {
    return beside(SealedFile.PENDING_SUFFIX);
  }

  public void commit(Comparison comparison, Terminal terminal)
      throws IOException, InterruptedException {
    Containment found = compare(comparison);
    if (found == Containment.DISPROVEN) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          ("%s holds what the cluster does not, and may be the last copy. It was not replaced."
                  + " Restore it, or move it away if that is not wanted.")
              .formatted(file));
    } else if (found == Containment.UNKNOWN) {
      Path aside = unusedName();
      Disk.REAL.rename(file, aside);
      terminal.progress("The earlier backup may hold what this one lacks. It is kept as " + aside);
    }
    Disk.REAL.rename(pending(), file);
    Disk.REAL.syncFolder(folder);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Disk.REAL.delete(pending());
    }
  }

  private Containment compare(Comparison comparison) throws IOException, InterruptedException {
    if (!Files.exists(file) || Files.size(file) == 0) {
      return Containment.PROVEN;
    }
    try {
      return comparison.compare(file, pending());
    } catch (NearjoinException _) {
      // It is damaged, of a later release, or no such backup at all.
      return Containment.UNKNOWN;
    }
  }

  private Path unusedName() {
    int number = 0;
    while (Files.exists(beside(".set-aside-" + number))) {
      number++;
    }
    return beside(".set-aside-" + number);
  }

  private Path beside(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }
}
