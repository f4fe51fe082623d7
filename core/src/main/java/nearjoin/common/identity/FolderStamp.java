package nearjoin.common.identity;

import java.nio.file.Path;
import java.util.Optional;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The file that says whose a folder is. A folder of release 0.3.0 or earlier has none. */
public record FolderStamp(Disk disk, Path folder) {
  public static final String FILE_NAME = "stamp";

  private static final FileFormat FORMAT = new FileFormat("folder stamp", 1);

  /** Empty if the stamp is missing or damaged, since either says nothing of the folder's owner. */
  public Optional<Stamp> read() {
    try {
      return Optional.of(Stamp.read(new ByteReader(file().read())));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * Throws {@code BAD_INPUT} if the folder has another's stamp, and durably writes one if there is
   * none. Creates the folder if needed.
   */
  public void claim(Stamp own) {
    read()
        .ifPresentOrElse(
            found -> own.requireSame(found, folder),
            () -> file().write(own.write(new ByteWriter()).toBytes()));
  }

  private SealedFile file() {
    return new SealedFile(disk, folder.resolve(FILE_NAME), FORMAT);
  }
}
