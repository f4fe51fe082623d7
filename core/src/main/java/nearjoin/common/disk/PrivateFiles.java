package nearjoin.common.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Small files that only their owner may read: keys, credentials and configuration. */
public final class PrivateFiles {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      Set.copyOf(PosixFilePermissions.fromString("rw-------"));

  private PrivateFiles() {}

  /**
   * Replaces the file at once, and durably. Its content is never visible to other users. It keeps
   * its owner, so that a change made as root does not shut out the node that reads it.
   */
  public static void write(Path file, String content) {
    write(file, content, file);
  }

  /** The same, with the owner of another file if that exists. */
  public static void write(Path file, String content, Path ownedLike) {
    try {
      Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
      Files.createDirectories(folder);
      Path pending =
          Files.createTempFile(
              folder, ".", ".pending", PosixFilePermissions.asFileAttribute(OWNER_ONLY));
      Files.writeString(pending, content, StandardOpenOption.SYNC);
      try {
        if (Files.exists(ownedLike) && !Files.getOwner(ownedLike).equals(Files.getOwner(pending))) {
          Files.setOwner(pending, Files.getOwner(ownedLike));
        }
      } catch (FileSystemException _) {
        // Only root may give a file away. Any other user replaces it as their own.
      }
      Disk.REAL.rename(pending, file);
      Disk.REAL.syncFolder(folder);
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.DISK_FAILED, "Cannot write " + file + ": " + e, e);
    }
  }

  /**
   * Creates a folder for its owner alone. One that exists keeps what its group may do, which an
   * operator may have chosen, but is closed to all others.
   */
  public static void protectFolder(Path folder) {
    try {
      boolean isNew = !Files.isDirectory(folder);
      Disk.REAL.createFolder(folder);
      String before = PosixFilePermissions.toString(Files.getPosixFilePermissions(folder));
      String after = isNew ? "rwx------" : before.substring(0, "rwxrwx".length()) + "---";
      if (!after.equals(before)) {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString(after));
      }
    } catch (IOException e) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED, "Cannot close " + folder + " to other users: " + e, e);
    }
  }

  /** Refuses a file that other users can get at. */
  public static String read(Path file) throws IOException {
    if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED, "Other users can read " + file + ". Run: chmod 600 " + file);
    }
    return Files.readString(file);
  }
}
