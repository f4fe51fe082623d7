package nearjoin.join.scratch;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import nearjoin.common.codec.ByteWriter;

/**
 * Writes items in checksummed chunks, so that a reader can trust each before it has seen the rest.
 *
 * <pre>
 * file:  "NJSC"  version  chunk...  0       (ints, big-endian)
 * chunk: length  CRC-32C + its number  whole items
 * </pre>
 */
public final class ChunkWriter implements AutoCloseable {
  static final int MAGIC = 0x4e4a5343;
  static final int VERSION = 6;
  private static final int CHUNK_BYTES = 1 << 16;

  private final DataOutputStream out;
  private final ByteWriter chunk = new ByteWriter();
  private int chunks;

  public ChunkWriter(Path file) throws IOException {
    out =
        new DataOutputStream(new BufferedOutputStream(WriteBehind.SHARED.open(file), CHUNK_BYTES));
    out.writeInt(MAGIC);
    out.writeInt(VERSION);
  }

  /** Where the next item goes. */
  public ByteWriter item() throws IOException {
    if (chunk.size() >= CHUNK_BYTES) {
      flush();
    }
    return chunk;
  }

  /** A file that is closed without this reads as damaged. */
  public void finish() throws IOException {
    flush();
    out.writeInt(0);
    out.flush();
  }

  @Override
  public void close() throws IOException {
    out.close();
  }

  private void flush() throws IOException {
    if (chunk.size() > 0) {
      byte[] bytes = chunk.toBytes();
      out.writeInt(bytes.length);
      out.writeInt(ChunkReader.checksum(bytes, chunks++));
      out.write(bytes);
      chunk.clear();
    }
  }
}
