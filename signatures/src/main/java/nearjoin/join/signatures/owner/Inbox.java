package nearjoin.join.signatures.owner;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;
import nearjoin.common.disk.Folders;
import nearjoin.common.error.NearjoinException;

/**
 * The pages of batches that a cell has received and its manifest does not cover yet. They wait on
 * disk, so they take no heap and outlive the process. They are not synced: one that a power cut has
 * torn is dropped, and fetched again. Any thread may put pages, and one takes them.
 *
 * <p>Each is a file, numbered in the order of arrival. A {@link Held} one has a prefix.
 *
 * <pre>
 * header   office   lineage   from   the answer, as it came   a hash of all before it (8)
 * </pre>
 */
final class Inbox implements AutoCloseable {
  private static final FileFormat FORMAT = new FileFormat("cell inbox page", 1);

  private static final String HELD = "held-";

  /** The JDK copies a heap buffer through a direct one of the same size. */
  private static final int STEP_BYTES = 1 << 16;

  /** An office's answer to a request for its batches after the hash {@code from}. */
  record Page(String office, long lineage, long from, byte[] answer) {}

  private record Stored(long number, long bytes) {}

  /** A page that no statement covers yet, and whose lineage is therefore 0. */
  final class Held {
    private final Path file;

    private Held(long number) {
      file = folder.resolve(HELD + number);
    }

    /** Empty if it is torn. */
    Optional<Page> page() {
      return read(file);
    }

    void drop() {
      try {
        disk.delete(file);
      } catch (IOException _) {
        // It is then found again at the next start.
      }
    }
  }

  private final Disk disk;
  private final Path folder;
  private final Queue<Stored> waiting = new ConcurrentLinkedQueue<>();
  private final List<Stored> taken = new ArrayList<>();
  private final List<Held> heldAtStart = new ArrayList<>();
  private final AtomicLong lastNumber = new AtomicLong();
  private final ReadWriteLock closing = new ReentrantReadWriteLock();
  private boolean closed;

  /** The pages that an earlier one left come first. */
  Inbox(Disk disk, Path cellFolder) {
    this.disk = disk;
    folder = cellFolder.resolve("inbox");
    String names = "(" + HELD + ")?[0-9]{1,18}";
    try (Stream<Path> files = Files.list(Folders.sweep(folder, it -> !it.matches(names)))) {
      for (Path file : files.sorted(Comparator.comparingLong(Inbox::numberOf)).toList()) {
        lastNumber.set(numberOf(file));
        if (file.getFileName().toString().startsWith(HELD)) {
          heldAtStart.add(new Held(numberOf(file)));
        } else {
          waiting.add(new Stored(numberOf(file), Files.size(file)));
        }
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(folder, e);
    }
  }

  /** Does nothing once the inbox is closed, so that a late answer cannot undo an erasure. */
  void put(Page page) {
    long number = lastNumber.incrementAndGet();
    if (write(fileOf(number), page)) {
      waiting.add(new Stored(number, page.answer().length));
    }
  }

  /** Those that an earlier inbox left, in the order of arrival. */
  List<Held> heldAtStart() {
    return heldAtStart;
  }

  Held hold(String office, long from, byte[] answer) {
    Held held = new Held(lastNumber.incrementAndGet());
    try {
      var _ = write(held.file, new Page(office, 0, from, answer));
      return held;
    } catch (NearjoinException e) {
      held.drop();
      throw e;
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** About the size of the next page. There must be one. */
  long nextBytes() {
    return waiting.element().bytes();
  }

  /** The next page, unless it is torn. Its file stays until {@link #deleteTaken}. */
  Optional<Page> take() {
    Stored next = waiting.remove();
    taken.add(next);
    return read(fileOf(next.number()));
  }

  /** Call it once the manifest covers them. Taking one a second time would do no harm. */
  void deleteTaken() {
    taken.forEach(page -> delete(fileOf(page.number())));
    taken.clear();
  }

  /** Deletes an office's pages, and those that cannot be read. */
  void erase(String office) {
    for (Held held : heldAtStart) {
      if (held.page().filter(it -> !it.office().equals(office)).isEmpty()) {
        delete(held.file);
      }
    }
    for (Stored page : List.copyOf(waiting)) {
      if (read(fileOf(page.number())).filter(it -> !it.office().equals(office)).isEmpty()) {
        delete(fileOf(page.number()));
        waiting.remove(page);
      }
    }
  }

  @Override
  public void close() {
    closing.writeLock().lock();
    try {
      closed = true;
    } finally {
      closing.writeLock().unlock();
    }
  }

  private boolean write(Path file, Page page) {
    ByteWriter label = new ByteWriter().raw(FORMAT.header()).text(page.office());
    byte[] start = label.number(page.lineage()).number(page.from()).toBytes();
    long hash = Hashing.xxh3_64().hashStream().putBytes(start).putBytes(page.answer()).getAsLong();
    closing.readLock().lock();
    try {
      if (!closed) {
        write(file, start, page.answer(), new ByteWriter().fixed(hash, Long.BYTES).toBytes());
      }
      return !closed;
    } finally {
      closing.readLock().unlock();
    }
  }

  private void write(Path file, byte[]... parts) {
    try (FileChannel channel = disk.open(file, CREATE, TRUNCATE_EXISTING, WRITE)) {
      for (byte[] part : parts) {
        for (int done = 0; done < part.length; ) {
          done +=
              channel.write(ByteBuffer.wrap(part, done, Math.min(STEP_BYTES, part.length - done)));
        }
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(file, e);
    }
  }

  private Optional<Page> read(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      ByteReader in = new ByteReader(bytes);
      FORMAT.check(in.raw(FileFormat.HEADER_BYTES), file);
      Page found =
          new Page(in.text(), in.number(), in.number(), in.raw(in.remaining() - Long.BYTES));
      long hash = Hashing.xxh3_64().hashBytesToLong(bytes, 0, bytes.length - Long.BYTES);
      return in.fixed(Long.BYTES) == hash ? Optional.of(found) : Optional.empty();
    } catch (IOException | NearjoinException torn) {
      return Optional.empty();
    }
  }

  private void delete(Path file) {
    try {
      disk.delete(file);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(file, e);
    }
  }

  private static long numberOf(Path file) {
    return Long.parseLong(file.getFileName().toString().replace(HELD, ""));
  }

  private Path fileOf(long number) {
    return folder.resolve(String.valueOf(number));
  }
}
