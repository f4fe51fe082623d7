package nearjoin.join.signatures.lookup.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Where indexes are built.
 *
 * @param folder on whose disk their files lie
 * @param heapBytes what one build may take
 * @param turn held by the build that is under way, since all share that heap
 * @param countRows hears of rows that are about to be held, and may refuse them. Below 0 they go
 */
public record IndexRoom(
    Disk disk, Path folder, LongSupplier heapBytes, Lock turn, LongConsumer countRows) {
  /** A search ends with so many hits, which several at once may hold. */
  public int mostHits() {
    return Math.clamp(heapBytes.getAsLong() / 256, 1 << 14, 1 << 20);
  }

  /** Runs and writes come first, so an index leaves the disk at least half of its own size. */
  void requireDisk(long moreBytes, long allBytes) {
    try {
      if (disk.freeBytes(folder) - moreBytes < allBytes / 2) {
        throw new NearjoinException(
            ErrorCode.DISK_FAILED, "Its disk has no room for the index that checks need.");
      }
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder, e);
    }
  }
}
