package nearjoin.common.disk;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The wording of failures that concern a file. */
public final class DiskErrors {
  private DiskErrors() {}

  public static NearjoinException cannotWrite(Path file, IOException cause) {
    return new NearjoinException(
        ErrorCode.DISK_FAILED, "Cannot write " + file + ": " + reason(cause) + ".", cause);
  }

  public static NearjoinException cannotRead(Path file, IOException cause) {
    return cause instanceof NoSuchFileException
        ? new NearjoinException(ErrorCode.NOT_FOUND, "There is no file " + file + ".", cause)
        : new NearjoinException(
            ErrorCode.DISK_FAILED, "Cannot read " + file + ": " + reason(cause) + ".", cause);
  }

  public static NearjoinException damaged(Path file, String finding) {
    return new NearjoinException(ErrorCode.DAMAGED, file + " is damaged: " + finding + ".");
  }

  /** The subclasses, such as AccessDeniedException, give their reason by name alone. */
  private static String reason(IOException cause) {
    return cause.getClass() == IOException.class
        ? String.valueOf(cause.getMessage())
        : cause.toString();
  }
}
