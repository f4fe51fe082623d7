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
  private final AtomicLong heldBytes = new AtomicLong();

  DiskReserve(Disk disk, Path folder) {
    this.disk = disk;
    this.folder = folder;
  }

  /** Returns how many more bytes the slice may take. No work may be under way. */
  long measure() {
    try (Stream<Path> files = Files.find(folder, 2, (_, it) -> it.isRegularFile())) {
      heldBytes.set(files.mapToLong(it -> it.toFile().length()).sum());
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
    return roomBytes();
  }

  void noteRows(int rows) {
    heldBytes.addAndGet(rows * Inventory.ROW_BYTES);
  }

  void requireRoom() {
    if (roomBytes() == 0) {
      throw new NearjoinException(
          ErrorCode.DISK_FAILED,
          "The disk of " + folder + " is nearly full. Make room on it, or add a hub.");
    }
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
