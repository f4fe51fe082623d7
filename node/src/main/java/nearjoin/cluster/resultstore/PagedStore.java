package nearjoin.cluster.resultstore;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.SealedFile;
import nearjoin.results.format.PagedFile;

/**
 * A folder of {@link PagedFile}s. A file is checked against its digest when it is opened, and again
 * if it has changed on disk. One that is damaged, or that the disk cannot read, counts as absent.
 * One that cannot be opened is an error until it is replaced.
 */
public final class PagedStore {
  private static final System.Logger LOG = System.getLogger(PagedStore.class.getName());
  private static final String SUFFIX = ".pages";

  /** A process has only so many mappings, so small files are read instead. */
  private static final int LEAST_MAPPED_BYTES = 16 << 10;

  /** A channel copies what it writes into a buffer of that size, and keeps it. */
  private static final int WRITE_BYTES = 1 << 18;

  private static final Duration CHECKS_HOLD_FOR = Duration.ofSeconds(1);

  private final Disk disk;
  private final Path folder;
  private final Map<String, Opened> opened = new ConcurrentHashMap<>();

  /** All that a reader may still hold, also those that are no longer in {@link #opened}. */
  private final Set<PagedFile> held =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private volatile long expiredAtNanos = System.nanoTime();

  private record Opened(PagedFile file, List<Object> attributes) {}

  public PagedStore(Disk disk, Path folder) {
    this.disk = disk;
    this.folder = folder;
  }

  static boolean isFileName(String name) {
    return name.endsWith(SUFFIX);
  }

  public static String fileName(String digest) {
    return BlobStore.requireDigest(digest) + SUFFIX;
  }

  /** Returns once the file is durable. One caller at a time. */
  public PagedFile add(byte[] content) {
    String digest = Hashes.sha256Hex(content);
    return Repair.readOrReplace(() -> get(digest), () -> Optional.of(write(digest, content)))
        .orElseThrow();
  }

  /** The same object for as long as the file stays intact. */
  public Optional<PagedFile> get(String digest) {
    Path path = folder.resolve(fileName(digest));
    try {
      List<Object> attributes = attributes(path);
      Opened known = opened.get(digest);
      if (known == null || known.file().isDamaged() || !known.attributes().equals(attributes)) {
        return verify(digest, path, attributes);
      }
      return Optional.of(known.file());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (FileSystemException e) {
      // It could not be opened, which says nothing of its content.
      throw DiskErrors.cannotRead(path, e);
    } catch (IOException e) {
      LOG.log(Level.WARNING, DiskErrors.cannotRead(path, e).getMessage());
      return Optional.empty();
    }
  }

  /** Empty if no voter has it. Throws {@code NOT_READY} if only an absent one may. */
  public Optional<PagedFile> getOrFetch(String digest, Sweeper sweeper, BlobFetcher fetcher)
      throws InterruptedException {
    return Repair.readOrReplace(
        () ->
            get(digest)
                .or(() -> sweeper.bringBack(fileName(digest)) ? get(digest) : Optional.empty()),
        () ->
            fetcher
                .fromAnyVoter(digest, copy -> Hashes.sha256Hex(copy).equals(digest))
                .map(copy -> write(digest, copy)));
  }

  /** Fewer bytes than {@code length} only at the file's end. */
  public Optional<byte[]> part(String digest, long offset, int length) {
    return get(digest)
        .map(
            file -> {
              int size = file.content().limit();
              int from = Math.clamp(offset, 0, size);
              return file.uncheckedPart(from, Math.min(length, size - from));
            });
  }

  /** Call it often. Once a second, it has every page checked again when it is next read. */
  public void expireChecks() {
    if (System.nanoTime() - expiredAtNanos > CHECKS_HOLD_FOR.toNanos()) {
      expiredAtNanos = System.nanoTime();
      held.forEach(PagedFile::forgetChecks);
    }
  }

  /** Lets go of all other files. A reader that has one open goes on reading it. */
  public void closeAllBut(Set<String> digests) {
    opened.keySet().retainAll(digests);
  }

  private Optional<PagedFile> verify(String digest, Path path, List<Object> attributes)
      throws IOException {
    opened.remove(digest);
    ByteBuffer content = load(path);
    try {
      MessageDigest found = Hashes.sha256();
      found.update(content.duplicate());
      if (HexFormat.of().formatHex(found.digest()).equals(digest)) {
        return Optional.of(remember(digest, content, attributes));
      }
      LOG.log(Level.WARNING, DiskErrors.damaged(path, "it does not match its digest").getMessage());
      return Optional.empty();
    } catch (InternalError e) {
      throw new IOException("a mapped page is unreadable", e);
    }
  }

  /** The content must have that digest. */
  PagedFile write(String digest, byte[] content) {
    Path path = folder.resolve(fileName(digest));
    Path pending = folder.resolve(fileName(digest) + SealedFile.PENDING_SUFFIX);
    try {
      if (!Files.isDirectory(folder)) {
        disk.createFolder(folder);
      }
      disk.delete(pending);
      try (FileChannel channel =
          disk.open(pending, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        for (int done = 0; done < content.length; ) {
          done +=
              channel.write(
                  ByteBuffer.wrap(content, done, Math.min(WRITE_BYTES, content.length - done)));
        }
        channel.force(true);
      }
      disk.rename(pending, path);
      disk.syncFolder(folder);
      opened.remove(digest);
      return remember(digest, load(path), attributes(path));
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  private PagedFile remember(String digest, ByteBuffer content, List<Object> attributes) {
    PagedFile file =
        opened
            .computeIfAbsent(digest, _ -> new Opened(new PagedFile(digest, content), attributes))
            .file();
    held.add(file);
    return file;
  }

  private ByteBuffer load(Path path) throws IOException {
    try (FileChannel channel = disk.open(path, StandardOpenOption.READ)) {
      return channel.size() < LEAST_MAPPED_BYTES
          ? ByteBuffer.wrap(Channels.newInputStream(channel).readAllBytes())
          : map(path, channel);
    }
  }

  /** Mapping reads nothing, so its failure says nothing of the content either. */
  private static ByteBuffer map(Path path, FileChannel channel) {
    try {
      return channel.map(
          FileChannel.MapMode.READ_ONLY, 0, Math.min(channel.size(), Integer.MAX_VALUE));
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }

  private static List<Object> attributes(Path path) throws IOException {
    BasicFileAttributes found = Files.readAttributes(path, BasicFileAttributes.class);
    return List.of(found.size(), found.lastModifiedTime(), String.valueOf(found.fileKey()));
  }
}
