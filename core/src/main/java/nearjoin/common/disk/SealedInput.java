package nearjoin.common.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The buffered content of a {@link SealedFile}. Each chunk is checked before any of it is read. */
public final class SealedInput extends InputStream {
  private final Path path;
  private final InputStream source;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private boolean ended;

  SealedInput(SealedFile file) {
    path = file.path();
    try {
      source = Channels.newInputStream(file.disk().open(path, READ));
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
    try {
      file.format().check(upTo(FileFormat.HEADER_BYTES), path);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public int read() {
    return fill() ? chunk.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    if (length > 0 && !fill()) {
      return -1;
    }
    int part = Math.min(length, chunk.remaining());
    chunk.get(bytes, offset, part);
    return part;
  }

  @Override
  public void close() {
    try {
      source.close();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }

  private boolean fill() {
    if (!chunk.hasRemaining() && !ended) {
      chunk = nextChunk();
      ended = !chunk.hasRemaining();
    }
    return !ended;
  }

  private ByteBuffer nextChunk() {
    int length = exactly(Integer.BYTES).getInt();
    if (length < 0 || length > SealedFile.CHUNK_BYTES) {
      throw DiskErrors.damaged(path, "a chunk claims a length of " + length);
    }
    ByteBuffer next = exactly(length + Integer.BYTES);
    checksum.update(next.slice(0, length));
    if (next.getInt(length) != (int) checksum.getValue()) {
      throw DiskErrors.damaged(path, "a chunk does not match its checksum");
    }
    if (length == 0 && upTo(1).length > 0) {
      throw DiskErrors.damaged(path, "bytes follow its end");
    }
    return next.limit(length);
  }

  private ByteBuffer exactly(int length) {
    byte[] bytes = upTo(length);
    if (bytes.length < length) {
      throw DiskErrors.damaged(path, "it is cut short");
    }
    return ByteBuffer.wrap(bytes);
  }

  private byte[] upTo(int length) {
    try {
      return source.readNBytes(length);
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }
}
