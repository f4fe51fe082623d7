package nearjoin.join.scratch;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import nearjoin.common.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ChunkWriter} wrote. Whatever is wrong with the file is a {@link LostFile}. */
public final class ChunkReader implements AutoCloseable {
  private final Path file;
  private final DataInputStream in;
  private ByteReader chunk = new ByteReader(new byte[0]);
  private int chunks;
  private boolean ended;

  public ChunkReader(Path file) throws LostFile {
    this.file = file;
    try {
      in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    } catch (IOException e) {
      throw new LostFile(file, "cannot be opened", e);
    }
  }

  public static boolean isIntact(Path file) {
    try (ChunkReader reader = new ChunkReader(file)) {
      while (!reader.ended) {
        reader.readChunk();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Where the next item starts, or null after the last. */
  public @Nullable ByteReader nextItem() throws LostFile {
    if (chunk.remaining() == 0 && !ended) {
      try {
        readChunk();
      } catch (IOException e) {
        throw new LostFile(file, "is damaged", e);
      }
    }
    return ended ? null : chunk;
  }

  public ByteReader item() throws LostFile {
    ByteReader item = nextItem();
    if (item == null) {
      throw new LostFile(file, "ends too early", null);
    }
    return item;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  static int checksum(byte[] bytes, int chunkNumber) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue() + chunkNumber;
  }

  private void readChunk() throws IOException {
    if (chunks == 0 && (in.readInt() != ChunkWriter.MAGIC || in.readInt() != ChunkWriter.VERSION)) {
      throw new IOException("another format or version");
    }
    int length = in.readInt();
    ended = length == 0 && in.read() < 0;
    if (!ended) {
      int expected = in.readInt();
      byte[] bytes = in.readNBytes(Math.max(0, length));
      if (length <= 0 || checksum(bytes, chunks++) != expected) {
        throw new IOException("a wrong checksum");
      }
      chunk = new ByteReader(bytes);
    }
  }
}
