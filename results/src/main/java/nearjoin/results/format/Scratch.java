package nearjoin.results.format;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.results.OfficeRecords;

/**
 * Holds what a leader is told until it is published. The first files stay on the heap. The others
 * are mapped and have no name, so not even a crash leaves one behind. Safe for many threads.
 *
 * <p>Whoever reads a file must keep this object reachable.
 */
public final class Scratch {
  private static final FileFormat FORMAT = new FileFormat("scratch", 1);
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int HEAP_PER_SCRATCH = 16;

  /** A process has only so many mappings. */
  private static final int LEAST_MAPPED_BYTES = 16 << 10;

  /** For all rules and open runs together. Linux allows 65,530, and results need some too. */
  private static final Semaphore MAPPINGS_OF_THE_PROCESS = new Semaphore(30_000);

  private final Disk disk;
  private final Path folder;
  private final long roomBytes;
  private final AtomicLong heapBytes = new AtomicLong();
  private final Mappings mappings;
  private final Cleaner.Cleanable unmapping;

  private record Mappings(Arena arena, Semaphore allowed, AtomicInteger taken) {
    boolean take() {
      boolean granted = allowed.tryAcquire();
      if (granted) {
        taken.incrementAndGet();
      }
      return granted;
    }

    void close() {
      arena.close();
      allowed.release(taken.get());
    }
  }

  public Scratch(Disk disk, Path folder, long spareHeapBytes) {
    this(disk, folder, spareHeapBytes, MAPPINGS_OF_THE_PROCESS);
  }

  @SuppressWarnings("MustBeClosedChecker") // Releasing it, or the cleaner, closes the arena.
  Scratch(Disk disk, Path folder, long spareHeapBytes, Semaphore allowedMappings) {
    this.disk = disk;
    this.folder = folder;
    mappings = new Mappings(Arena.ofShared(), allowedMappings, new AtomicInteger());
    unmapping = CLEANER.register(this, mappings::close);
    roomBytes = shareOf(spareHeapBytes);
  }

  /** So much stays on the heap. */
  public static long shareOf(long spareHeapBytes) {
    return Math.max(0, spareHeapBytes / HEAP_PER_SCRATCH);
  }

  /** Throws {@code DISK_FAILED} if the disk has no room. Nothing is then added. */
  public PagedReader add(Consumer<PagedWriter> sections) {
    PagedWriter out = new PagedWriter(FORMAT);
    sections.accept(out);
    return new PagedFile("scratch", keep(out.finish())).open(FORMAT);
  }

  /** The same records, with their details in a file. */
  public OfficeRecords move(OfficeRecords records) {
    return records.with(PagedDetails.copyOf(records.details(), records.size(), this));
  }

  /** What is on the heap beyond its share, in files too small or too many to map. */
  public long excessBytes() {
    return Math.max(0, heapBytes.get() - roomBytes);
  }

  /** Frees the disk now, and not when the collector gets to it. No file may be read afterwards. */
  public void release() {
    unmapping.clean();
  }

  private ByteBuffer keep(byte[] content) {
    if (heapBytes.get() + content.length > roomBytes
        && content.length >= LEAST_MAPPED_BYTES
        && mappings.take()) {
      try {
        return map(content);
      } catch (IOException e) {
        throw DiskErrors.cannotWrite(folder, e);
      }
    }
    heapBytes.addAndGet(content.length);
    return ByteBuffer.wrap(content);
  }

  private ByteBuffer map(byte[] content) throws IOException {
    Path file = Files.createDirectories(folder).resolve("scratch-" + UUID.randomUUID());
    try (FileChannel channel = disk.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
      Channels.newOutputStream(channel).write(content);
      return channel
          .map(FileChannel.MapMode.READ_ONLY, 0, content.length, mappings.arena())
          .asByteBuffer();
    }
  }
}
