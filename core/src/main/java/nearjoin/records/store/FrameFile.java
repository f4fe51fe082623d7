package nearjoin.records.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import org.jspecify.annotations.Nullable;

/** Reads the frames of one file, for one thread. A missing file reads as an empty one. */
final class FrameFile implements AutoCloseable {
  private final Path path;
  private final @Nullable FileChannel channel;
  private final int readAheadBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowOffset;

  FrameFile(Disk disk, Path path, int readAheadBytes) {
    this.path = path;
    this.channel = openIfPresent(disk, path);
    this.readAheadBytes = readAheadBytes;
  }

  Path path() {
    return path;
  }

  /**
   * The intact frame that starts at the offset, if there is one.
   *
   * @param limit bytes from here on are not read ahead, since they may still change
   */
  @Nullable Frame frameAt(long offset, long limit) throws IOException {
    if (!load(offset, Integer.BYTES, limit)) {
      return null;
    }
    int length = window.getInt((int) (offset - windowOffset));
    if (length < Frame.MIN_BYTES || length > Frame.MAX_BYTES || !load(offset, length, limit)) {
      return null;
    }
    Frame frame = new Frame(new byte[length]);
    window.get((int) (offset - windowOffset), frame.bytes());
    return frame.isIntact() ? frame : null;
  }

  @Override
  public void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }

  private boolean load(long offset, int length, long limit) throws IOException {
    if (offset >= windowOffset && offset + length <= windowOffset + window.limit()) {
      return true;
    }
    if (channel == null || length > limit - offset) {
      return false;
    }
    int size = Math.clamp(limit - offset, length, Math.max(length, readAheadBytes));
    window = size > window.capacity() ? ByteBuffer.allocate(size) : window.clear().limit(size);
    windowOffset = offset;
    try {
      int read = 0;
      while (read >= 0 && window.position() < length) {
        read = channel.read(window, offset + window.position());
      }
    } finally {
      window.flip();
    }
    return window.limit() >= length;
  }

  private static @Nullable FileChannel openIfPresent(Disk disk, Path path) {
    try {
      return disk.open(path, READ);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }
}
