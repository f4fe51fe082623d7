package nearjoin.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;

/**
 * Says that an only voter was trusted with a log that ends too early, until the log itself has
 * that. The trust erases the {@link LastCommit}, so a crash in between would leave no other sign.
 */
public record ShortLogNote(Path logFolder) {
  public void write() {
    file().write(new byte[0]);
  }

  boolean exists() {
    return file().exists();
  }

  void delete() {
    try {
      Disk.REAL.delete(file().path());
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(file().path(), e);
    }
  }

  private SealedFile file() {
    return new SealedFile(Disk.REAL, logFolder.resolve("short"), new FileFormat("short log", 1));
  }
}
