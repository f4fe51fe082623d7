package nearjoin.server.trail;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A trail's random name, in 8 bytes beside each copy. Two empty disks look like a new node's, so
 * only the run log's memory of another name shows that a whole trail was lost. For one thread.
 */
public final class TrailId {
  private static final FileFormat FORMAT = new FileFormat("trail-id", 1);

  private final AuditTrail trail;
  private final List<Path> folders;
  private @Nullable Long id;

  public TrailId(AuditTrail trail, List<Path> folders) {
    this.trail = trail;
    this.folders = folders;
  }

  /** A new one if neither copy has any. Throws {@code DISK_FAILED} if a disk does not say. */
  public long get() {
    if (id == null) {
      id =
          folders.stream()
              .flatMap(folder -> read(folder).stream())
              .findFirst()
              .orElseGet(ThreadLocalRandom.current()::nextLong);
    }
    return id;
  }

  /** Takes the run log's name for this trail. If that is another, the gap is stated first. */
  public void adopt(long logged) {
    if (get() != logged) {
      trail.add(TrailEntry.gap(Instant.EPOCH));
      id = logged;
    }
    for (Path folder : folders) {
      if (!read(folder).equals(Optional.of(logged))) {
        write(folder, logged);
      }
    }
  }

  private static Optional<Long> read(Path folder) {
    try {
      return Optional.of(ByteBuffer.wrap(file(folder).read()).getLong());
    } catch (NearjoinException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DAMAGED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static void write(Path folder, long id) {
    PrivateFiles.protectFolder(folder);
    file(folder).write(ByteBuffer.allocate(Long.BYTES).putLong(id).array());
  }

  private static SealedFile file(Path folder) {
    return new SealedFile(Disk.REAL, folder.resolve("id"), FORMAT);
  }
}
