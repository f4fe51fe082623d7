package nearjoin.common.disk;

import java.io.IOException;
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

  /** Replaces the file at once, and durably. Its content is never visible to other users. */
  public static void write(Path file, String content) {
    try {
      Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
      Files.createDirectories(folder);
      Path pending =
          Files.createTempFile(
              folder, ".", ".pending", PosixFilePermissions.asFileAttribute(OWNER_ONLY));
      Files.writeString(pending, content, StandardOpenOption.SYNC);
      Disk.REAL.rename(pending, file);
      Disk.REAL.syncFolder(folder);
    } catch (IOException e) {
      throw new NearjoinException(ErrorCode.DISK_FAILED, "Cannot write " + file + ": " + e, e);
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
