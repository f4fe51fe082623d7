package nearjoin.join.scratch;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;

/**
 * Large arrays kept off the heap: the kernel holds them in memory while there is room, and spills
 * them when there is not. Files are written first and mapped afterwards, so a full disk is an error
 * and not a signal.
 */
public final class MappedFiles implements AutoCloseable {
  private final Arena arena = Arena.ofShared();

  public MemorySegment map(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return map(channel, MapMode.READ_WRITE, 0, channel.size());
    }
  }

  /** Any thread that still reads a mapping gets an {@link IllegalStateException}. */
  @Override
  public void close() {
    arena.close();
  }

  MemorySegment map(FileChannel file, MapMode mode, long offset, long bytes) throws IOException {
    return file.map(mode, offset, bytes, arena);
  }
}
