package nearjoin.join.signatures.standby;

import com.carrotsearch.hppc.LongArrayList;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.disk.DiskErrors;

/**
 * Hashes of the first bytes of files that only grow. Each byte is read about once in a process's
 * life, so head and standby compare what their disks really hold after every restart.
 */
final class PrefixHashes {
  private static final int BLOCK_BYTES = 1 << 18;

  private final Map<Path, OfFile> files = new ConcurrentHashMap<>();

  /** Throws {@code DAMAGED} if the file is missing or shorter. */
  static byte[] read(Path file, long position, int length) {
    byte[] bytes = new byte[length];
    try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
      in.seek(position);
      in.readFully(bytes);
      return bytes;
    } catch (FileNotFoundException | EOFException e) {
      if (file.toFile().length() >= position + length) {
        // It could not be opened, as for lack of descriptors.
        throw DiskErrors.cannotRead(file, e);
      }
      throw DiskErrors.damaged(file, "it has fewer than " + (position + length) + " bytes");
    } catch (IOException e) {
      throw DiskErrors.cannotRead(file, e);
    }
  }

  long of(Path file, long bytes) {
    return bytes == 0 ? 0 : files.computeIfAbsent(file, OfFile::new).upTo(bytes);
  }

  /** The file is about to be cut short or deleted. */
  void forget(Path file) {
    files.remove(file);
  }

  void keepOnly(Set<Path> kept) {
    files.keySet().retainAll(kept);
  }

  private static final class OfFile {
    private final Path file;

    /** The hash up to the start of each block. */
    private final LongArrayList blocks = LongArrayList.from(0);

    private long lastBytes;
    private long lastHash;

    OfFile(Path file) {
      this.file = file;
    }

    synchronized long upTo(long bytes) {
      if (bytes != lastBytes) {
        int whole = (int) (bytes / BLOCK_BYTES);
        while (blocks.size() <= whole) {
          blocks.add(extend(blocks.size() - 1, BLOCK_BYTES));
        }
        lastHash = extend(whole, (int) (bytes % BLOCK_BYTES));
        lastBytes = bytes;
      }
      return lastHash;
    }

    private long extend(int block, int bytes) {
      return Hashing.xxh3_64(blocks.get(block))
          .hashBytesToLong(read(file, (long) block * BLOCK_BYTES, bytes));
    }
  }
}
