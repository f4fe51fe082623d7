package nearjoin.join.scratch;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Room off the heap for an array that changes in every round and is then thrown away. It stays off
 * the disk, where the store's syncs would queue behind it. Only what is too much for this machine
 * is backed by the file, and so is free to spill.
 *
 * <p>The file starts with a hole of one page. A page in memory is a private mapping of that hole,
 * which costs nothing until it is touched. The file has no name, so no other program can alter it.
 */
public final class Pages implements AutoCloseable {
  private static final int MEMORY_TO_ONE_ARRAY = 32;
  private static final int ZEROS_BYTES = 1 << 18;
  private static final int KERNEL_PAGE_BYTES = 4096;

  private final MappedFiles owner;
  private final FileChannel file;
  private final int pageBytes;
  private final Queue<ByteBuffer> reserved = new ArrayDeque<>();
  private long memoryLeftBytes;

  /** The pages outlive this object, and end with their owner. */
  public Pages(MappedFiles owner, Path path, int pageBytes) throws IOException {
    this(
        owner,
        FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE),
        pageBytes,
        Math.max(pageBytes, machineBytes() / MEMORY_TO_ONE_ARRAY));
  }

  Pages(MappedFiles owner, FileChannel file, int pageBytes, long memoryBytes) {
    this.owner = owner;
    this.file = file;
    this.pageBytes = pageBytes;
    this.memoryLeftBytes = memoryBytes;
  }

  /** One more page of zeros, in this machine's byte order. */
  public ByteBuffer add() throws IOException {
    return reserved.isEmpty() ? newPage() : reserved.remove();
  }

  /** Has the kernel supply the memory of these pages now, since their first touch is slow. */
  public void reserve(long pages) throws IOException {
    while (reserved.size() < pages && memoryLeftBytes >= pageBytes) {
      ByteBuffer page = newPage();
      for (int at = 0; at < pageBytes; at += KERNEL_PAGE_BYTES) {
        page.put(at, (byte) 0);
      }
      reserved.add(page);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private ByteBuffer newPage() throws IOException {
    memoryLeftBytes -= pageBytes;
    return memoryLeftBytes >= 0 ? map(MapMode.PRIVATE, 0) : map(MapMode.READ_WRITE, appendZeros());
  }

  private ByteBuffer map(MapMode mode, long offset) throws IOException {
    MemorySegment page = owner.map(file, mode, offset, pageBytes);
    if (mode.equals(MapMode.READ_WRITE)) {
      owner.noteChanging(page);
    }
    return page.asByteBuffer().order(ByteOrder.nativeOrder());
  }

  /** Written, so that a full disk is an error now and not a signal later. Returns their offset. */
  private long appendZeros() throws IOException {
    long offset = file.size();
    ByteBuffer zeros = ByteBuffer.allocate(ZEROS_BYTES);
    for (int done = 0; done < pageBytes; ) {
      done += file.write(zeros.slice(0, Math.min(ZEROS_BYTES, pageBytes - done)), offset + done);
    }
    return offset;
  }

  private static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
