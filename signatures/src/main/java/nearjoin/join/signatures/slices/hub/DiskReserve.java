package nearjoin.join.signatures.slices.hub;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.slices.Inventory;

/**
 * Keeps a slice from filling a disk on which its hub also votes and witnesses writes. Safe for many
 * threads.
 */
final class DiskReserve {
  /** One part in so many stays free, of what is free and what the slice holds. */
  private static final int PARTS = 20;

  private final Disk disk;
  private final Path folder;
  private final DiskClaims claims;
  private final AtomicLong heldBytes = new AtomicLong();

  /** The size of the last new segment that was refused. */
  private volatile long refusedBytes;

  /** Room for one segment, until it is closed. For one thread. */
  final class Claim implements AutoCloseable {
    private final boolean isMerge;
    private long unwritten;
    private long total;

    private Claim(boolean isMerge) {
      this.isMerge = isMerge;
    }

    /** Throws unless there is room for the segment's next bytes. The earlier ones are written. */
    void next(long bytes) {
      long wanted = claims.bytes.addAndGet(bytes - unwritten);
      unwritten = bytes;
      total += bytes;
      if (wanted > roomBytes()) {
        // A hub with no room for a merge may well have it for a night's rows.
        refusedBytes = isMerge ? refusedBytes : total;
        throw new NearjoinException(
            ErrorCode.DISK_FAILED,
            "The disk of " + folder + " is nearly full. Make room on it, or add a hub.");
      }
    }

    @Override
    public void close() {
      claims.bytes.addAndGet(-unwritten);
    }
  }

  DiskReserve(Disk disk, Path folder, DiskClaims claims) {
    this.claims = claims;
    this.disk = disk;
    this.folder = folder;
  }

  /**
   * Returns how many more bytes the slice may take. That is none while what it last refused would
   * not fit, or the head would send it again. No work may be under way.
   */
  long measure() {
    try (Stream<Path> files = Files.find(folder, 2, (_, it) -> it.isRegularFile())) {
      heldBytes.set(files.mapToLong(it -> it.toFile().length()).sum());
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
    long room = roomBytes();
    return room < refusedBytes ? 0 : room;
  }

  void noteRows(int rows) {
    heldBytes.addAndGet(rows * Inventory.ROW_BYTES);
  }

  Claim claim(boolean isMerge) {
    return new Claim(isMerge);
  }

  private long roomBytes() {
    try {
      long free = disk.freeBytes(folder);
      return Math.max(0, free - free / PARTS - heldBytes.get() / PARTS);
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }
}
