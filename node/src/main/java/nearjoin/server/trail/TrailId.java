package nearjoin.server.trail;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import nearjoin.cluster.log.TrailIds;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.PrivateFiles;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/**
 * A trail's random name, in 8 bytes beside each copy. Two empty disks look like a new node's, so
 * only the run log's memory of another name shows that a whole trail was lost. The name counts up
 * as the trail grows, which shows two disks that went back. For one thread.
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
              .reduce((one, other) -> TrailIds.isLater(other, one) ? other : one)
              .orElseGet(ThreadLocalRandom.current()::nextLong);
    }
    return id;
  }

  /** Whether neither copy has one, as on new disks. */
  public boolean isUnsaved() {
    return folders.stream().allMatch(folder -> read(folder).isEmpty());
  }

  /** For an unsaved one, if the run log cannot tell whether there was another. */
  public void beginWithGap() {
    trail.stateRollback();
    save(get());
  }

  /** Takes the run log's name for this trail, unless its own is later. A gap is stated first. */
  public void adopt(long logged) {
    if (get() != logged && !TrailIds.isLater(get(), logged)) {
      trail.stateRollback();
      id = logged;
    }
    save(get());
  }

  /** Only after {@link #adopt}, or a trail that went back could catch up unseen. */
  public void countUp() {
    save(get() + 1);
  }

  private void save(long next) {
    for (Path folder : folders) {
      if (!read(folder).equals(Optional.of(next))) {
        write(folder, next);
      }
    }
    id = next;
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
