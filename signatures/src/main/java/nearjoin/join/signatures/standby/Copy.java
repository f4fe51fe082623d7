package nearjoin.join.signatures.standby;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.join.signatures.messages.CopyReport;
import nearjoin.join.signatures.plan.Plan;
import nearjoin.join.signatures.runtime.ManifestFolder;
import nearjoin.join.signatures.runtime.Nonce;
import org.jspecify.annotations.Nullable;

/** A standby's copy of one cell, for as long as one head may add to it. */
final class Copy implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Copy.class.getName());

  /** The JDK copies a heap buffer through a direct one of the same size. */
  private static final int STEP_BYTES = 1 << 16;

  private static final long MOST_PATCHED_BYTES = Runtime.getRuntime().maxMemory() / 32;

  final long ticket = Nonce.next();
  final long epoch;
  final Plan plan;

  private final Disk disk;
  private final ManifestFolder folder;
  private final CopyRoom room;
  private final PrefixHashes hashes = new PrefixHashes();
  private final Set<Path> synced = new HashSet<>();

  private volatile Optional<CopyReport.Commit> commit;
  private final AtomicLong diskBytes = new AtomicLong();
  private volatile boolean full;
  private @Nullable Offer offer;
  private @Nullable ArrivingManifest manifest;
  private volatile boolean closed;

  /** It goes on from what the folder holds, also from a time as the head. */
  Copy(Disk disk, ManifestFolder folder, CopyRoom room, Plan plan, long epoch) {
    this.disk = disk;
    this.folder = folder;
    this.room = room;
    this.plan = plan;
    this.epoch = epoch;
    diskBytes.set(files().stream().mapToLong(Copy::sizeOf).sum());
    commit = commitOnDisk();
  }

  Optional<CopyReport.Commit> commit() {
    return commit;
  }

  /**
   * For a patch. If two manifests are too much for the heap, the head's next try sends it whole.
   */
  synchronized byte[] heldManifest() {
    requireOpen();
    if (offer == null
        || Math.max(offer.manifestBytes(), folder.manifestBytes()) > MOST_PATCHED_BYTES) {
      throw outOfStep();
    }
    return folder.read().map(in -> in.raw(in.remaining())).orElseThrow(Copy::outOfStep);
  }

  boolean isFull() {
    return full;
  }

  long diskBytes() {
    return diskBytes.get();
  }

  /** Returns what it has of the files that it does not have as they are offered. */
  synchronized List<Offer.Prefix> consider(Offer next) {
    List<Offer.Prefix> differing = new ArrayList<>();
    long lacking = next.manifestBytes();
    for (Offer.Prefix file : next.files()) {
      requireOpen();
      Offer.Prefix held = heldOf(file);
      if (!held.equals(file)) {
        differing.add(held);
        lacking += file.bytes() - held.bytes();
      }
    }
    requireOpen();
    requireRoom(lacking);
    full = false;
    dropOffer();
    offer = next;
    return differing;
  }

  synchronized void add(int index, long position, byte[] bytes) {
    requireOpen();
    Offer offered = offer;
    if (offered == null || index > offered.files().size()) {
      throw outOfStep();
    }
    try {
      if (index < offered.files().size()) {
        requireRoom(bytes.length);
        append(pathOf(offered.files().get(index)), position, bytes);
      } else {
        addToManifest(offered, position, bytes);
      }
    } catch (IOException e) {
      giveUp();
      throw DiskErrors.cannotWrite(folder.path(), e);
    }
  }

  /** Frees its disk. */
  synchronized void giveUp() {
    if (!closed) {
      if (!full) {
        LOG.log(Level.WARNING, "The disk has no room for the copy in {0}.", folder.path());
      }
      full = true;
      dropOffer();
      commit = Optional.empty();
      hashes.keepOnly(Set.of());
      diskBytes.set(0);
      try {
        folder.clear();
      } catch (NearjoinException e) {
        LOG.log(Level.WARNING, e.getMessage());
      }
    }
  }

  /** The files stay, and it never touches them again. */
  @Override
  public void close() {
    closed = true;
    synchronized (this) {
      room.copies.remove(this);
      dropOffer();
    }
  }

  private void append(Path file, long position, byte[] bytes) throws IOException {
    if (position == 0 && sizeOf(file) > 0) {
      commit = Optional.empty();
      folder.dropManifest();
      delete(file);
    } else if (position != sizeOf(file)) {
      throw outOfStep();
    }
    Files.createDirectories(parentOf(file));
    synced.remove(file);
    try (FileChannel channel =
        disk.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (int done = 0; done < bytes.length; ) {
        done +=
            channel.write(
                ByteBuffer.wrap(bytes, done, Math.min(STEP_BYTES, bytes.length - done)),
                position + done);
      }
    }
    diskBytes.addAndGet(bytes.length);
  }

  private void addToManifest(Offer offered, long position, byte[] bytes) throws IOException {
    if (position != (manifest == null ? 0 : manifest.bytes())) {
      throw outOfStep();
    }
    boolean awaitsMore = false;
    try {
      ArrivingManifest arriving = manifest == null ? new ArrivingManifest(folder) : manifest;
      manifest = arriving;
      arriving.add(bytes);
      awaitsMore = arriving.bytes() < offered.manifestBytes();
      if (!awaitsMore) {
        finish(offered, arriving);
      }
    } finally {
      if (!awaitsMore) {
        dropOffer();
      }
    }
  }

  private void dropOffer() {
    offer = null;
    if (manifest != null) {
      manifest.close();
      manifest = null;
    }
  }

  /** The manifest is committed only once the disk has all that it needs, byte for byte. */
  private void finish(Offer offered, ArrivingManifest arrived) throws IOException {
    if (arrived.hash() != offered.manifestHash()
        || !offered.files().stream().allMatch(file -> heldOf(file).equals(file))) {
      throw outOfStep();
    }
    Map<Path, Long> lengths =
        offered.files().stream().collect(Collectors.toMap(this::pathOf, Offer.Prefix::bytes));
    sync(lengths.keySet());
    arrived.commit();
    for (Path file : files()) {
      Long length = lengths.get(file);
      if (length == null) {
        delete(file);
      } else if (sizeOf(file) > length) {
        hashes.forget(file);
        try (FileChannel channel = disk.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(length);
        }
      }
    }
    diskBytes.set(offered.bytes());
    commit = commitOnDisk();
  }

  private void sync(Set<Path> files) throws IOException {
    List<Path> due = files.stream().filter(it -> !synced.contains(it)).toList();
    for (Path file : due) {
      try (FileChannel channel = disk.open(file, StandardOpenOption.WRITE)) {
        channel.force(false);
      }
    }
    for (Path parent : due.stream().map(Copy::parentOf).distinct().toList()) {
      disk.syncFolder(parent);
    }
    synced.addAll(due);
  }

  private void delete(Path file) throws IOException {
    hashes.forget(file);
    synced.remove(file);
    diskBytes.addAndGet(-sizeOf(file));
    disk.delete(file);
  }

  /** A cell's manifest begins with its base run. */
  private Optional<CopyReport.Commit> commitOnDisk() {
    return folder
        .summary()
        .map(it -> new CopyReport.Commit(it.written().hash(), it.firstNumber(), diskBytes()));
  }

  private Offer.Prefix heldOf(Offer.Prefix offered) {
    long bytes = Math.min(offered.bytes(), sizeOf(pathOf(offered)));
    return new Offer.Prefix(offered.name(), bytes, hashes.of(pathOf(offered), bytes));
  }

  /** All but the manifest. */
  private List<Path> files() {
    try (Stream<Path> all = Files.walk(Files.createDirectories(folder.path()))) {
      return all.filter(it -> Files.isRegularFile(it) && !folder.isManifest(it)).toList();
    } catch (IOException e) {
      throw DiskErrors.cannotRead(folder.path(), e);
    }
  }

  /** A copy that cannot keep up is soon of no use, so it goes whole. */
  private void requireRoom(long bytes) {
    if (bytes > room.bytes()) {
      giveUp();
      throw new NearjoinException(ErrorCode.DISK_FAILED, "Its disk has no room for the copy.");
    }
  }

  private void requireOpen() {
    if (closed) {
      throw unknownTicket();
    }
  }

  static NearjoinException unknownTicket() {
    return new NearjoinException(
        ErrorCode.STATE_LOST,
        "It has restarted or erased a record, and takes the copy up again in the next run.");
  }

  private static NearjoinException outOfStep() {
    return new NearjoinException(ErrorCode.NOT_READY, "What it was sent is not what was offered.");
  }

  private Path pathOf(Offer.Prefix file) {
    return folder.path().resolve(file.name());
  }

  private static Path parentOf(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  private static long sizeOf(Path file) {
    return file.toFile().length();
  }
}
