package nearjoin.join.scratch;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** Writes an array, in this machine's byte order, that {@link MappedFiles} will map. */
public final class ArrayWriter implements AutoCloseable {
  private final OutputStream out;
  private final ByteBuffer buffer;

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
    }
  }

  public void flush() throws IOException {
    out.write(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
