package nearjoin.join.scratch;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Large arrays kept off the heap: the kernel holds them in memory while there is room, and spills
 * them when there is not. Files are written first and mapped afterwards, so a full disk is an error
 * and not a signal.
 */
public final class MappedFiles implements AutoCloseable {
  private final Arena arena = Arena.ofShared();
  private final Queue<MemorySegment> changing = new ConcurrentLinkedQueue<>();

  MemorySegment map(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return map(channel, MapMode.READ_WRITE, 0, channel.size());
    }
  }

  /**
   * Throws if the disk has failed to take a page of a mapping that changes. The kernel would then
   * have dropped the page, and shown its old content from there on.
   */
  public void requireWrittenBack() throws IOException {
    try {
      changing.forEach(MemorySegment::force);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  void noteChanging(MemorySegment mapping) {
    changing.add(mapping);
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
