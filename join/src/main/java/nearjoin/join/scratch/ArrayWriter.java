package nearjoin.join.scratch;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Writes a {@link MappedArray}, in this machine's byte order. The file ends with the CRC-32C (4) of
 * the bytes as they left memory, so that a write which the disk loses later is noticed too.
 */
public final class ArrayWriter implements AutoCloseable {
  private final OutputStream out;
  private final ByteBuffer buffer;
  private final CRC32C checksum = new CRC32C();

  public ArrayWriter(Path file, int bufferBytes) throws IOException {
    out = WriteBehind.SHARED.open(file);
    buffer = ByteBuffer.allocate(bufferBytes).order(ByteOrder.nativeOrder());
  }

  /** A buffer with room for this many more bytes, at most its whole size. */
  public ByteBuffer room(int bytes) throws IOException {
    if (buffer.remaining() < bytes) {
      flush();
    }
    return buffer;
  }

  public void copy(ByteBuffer source) throws IOException {
    for (int done = 0; done < source.remaining(); ) {
      int now = Math.min(source.remaining() - done, room(1).remaining());
      buffer.put(source.slice(source.position() + done, now));
      done += now;
    }
  }

  @Override
  public void close() throws IOException {
    try (out) {
      flush();
      buffer.putInt((int) checksum.getValue());
      flush();
    }
  }

  private void flush() throws IOException {
    checksum.update(buffer.array(), 0, buffer.position());
    out.write(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
