package nearjoin.server.trail;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A time at which both copies of the trail were equal. Each copy keeps the last one, so the one
 * that is left can say how far it is complete, and that the other has been replaced.
 *
 * <pre>
 * number (8)   time in milliseconds (8)
 * </pre>
 *
 * @param number differs by at most one between the copies, unless one was replaced or went back
 */
record Checkpoint(long number, Instant at) {
  static final Checkpoint NONE = new Checkpoint(0, Instant.EPOCH);
  private static final FileFormat FORMAT = new FileFormat("trail-checkpoint", 1);

  /** Throws {@code DISK_FAILED} if the disk does not say. */
  static Checkpoint read(Path folder) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(file(folder).read());
      return new Checkpoint(bytes.getLong(), Instant.ofEpochMilli(bytes.getLong()));
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return NONE;
      }
      throw e;
    }
  }

  void write(Path folder) {
    file(folder).write(ByteBuffer.allocate(16).putLong(number).putLong(at.toEpochMilli()).array());
  }

  private static SealedFile file(Path folder) {
    return new SealedFile(Disk.REAL, folder.resolve("checkpoint"), FORMAT);
  }
}
