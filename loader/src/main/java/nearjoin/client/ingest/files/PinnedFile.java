package nearjoin.client.ingest.files;

import com.carrotsearch.hppc.LongArrayList;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.IOUtils;

/**
 * A file as it was when it was first read. A later reading gives the same bytes, or stops before
 * the first block that differs. So only what was checked is ever sent, even if the file is
 * rewritten or replaced meanwhile.
 */
public final class PinnedFile {
  private static final int BLOCK_BYTES = 1 << 16;

  private final Path path;

  /** The last block is never full, so that a file which grows is noticed too. */
  private final LongArrayList blockHashes = new LongArrayList();

  private long size;

  public PinnedFile(Path path) throws IOException {
    this.path = path;
    byte[] block = new byte[BLOCK_BYTES];
    try (InputStream bytes = Files.newInputStream(path)) {
      int length;
      do {
        length = bytes.readNBytes(block, 0, BLOCK_BYTES);
        size += length;
        blockHashes.add(hash(block, length));
      } while (length == BLOCK_BYTES);
    }
  }

  public Path path() {
    return path;
  }

  public long size() {
    return size;
  }

  public long digest() {
    return Hashing.xxh3_64().hashStream().putLongArray(blockHashes.toArray()).getAsLong();
  }

  /** Its reads fail only with a {@link NearjoinException}. */
  public InputStream open() throws IOException {
    return new Reading(Files.newInputStream(path), 0);
  }

  public byte[] read(long offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, size);
    int skipped = (int) (offset % BLOCK_BYTES);
    try (InputStream bytes = Files.newInputStream(path)) {
      bytes.skipNBytes(offset - skipped);
      InputStream checked = new Reading(bytes, (int) (offset / BLOCK_BYTES));
      checked.skipNBytes(skipped);
      byte[] range = new byte[length];
      IOUtils.readFully(checked, range);
      return range;
    }
  }

  public static NearjoinException changed() {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "The file changed while it was being loaded. Wait until it is written in full.");
  }

  private static long hash(byte[] block, int length) {
    return Hashing.xxh3_64().hashBytesToLong(block, 0, length);
  }

  private final class Reading extends InputStream {
    private final InputStream bytes;
    private final byte[] block = new byte[BLOCK_BYTES];
    private int blocksRead;
    private int position;
    private int limit;

    Reading(InputStream bytes, int firstBlock) {
      blocksRead = firstBlock;
      this.bytes = bytes;
    }

    @Override
    public int read() {
      return fill() ? block[position++] & 0xff : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      if (length > 0 && !fill()) {
        return -1;
      }
      int count = Math.min(length, limit - position);
      System.arraycopy(block, position, target, offset, count);
      position += count;
      return count;
    }

    @Override
    public void close() throws IOException {
      bytes.close();
    }

    private boolean fill() {
      if (position == limit && blocksRead < blockHashes.size()) {
        int length = readBlock();
        if (hash(block, length) != blockHashes.get(blocksRead)) {
          throw changed();
        }
        blocksRead++;
        position = 0;
        limit = length;
      }
      return position < limit;
    }

    private int readBlock() {
      try {
        return bytes.readNBytes(block, 0, BLOCK_BYTES);
      } catch (IOException e) {
        throw new NearjoinException(
            ErrorCode.DISK_FAILED, "The file cannot be read: " + e.getMessage(), e);
      }
    }
  }
}
