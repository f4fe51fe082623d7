package nearjoin.common.disk;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One life of a machine's disks, over real files. It remembers what has not been synced, and {@link
 * #crash} wrecks some of that, as the seed decides. From then on every operation fails; the next
 * life gets a new instance from {@link #restarted}.
 *
 * <p>A crash may drop any unsynced sector or truncation, and any last part of a folder's unsynced
 * creations, renames and deletions. What bypasses {@link Disk} counts as durable at once.
 */
public final class FaultyDisk implements Disk {
  private interface Undo {
    void run() throws IOException;
  }

  private final Random random;
  private final Map<Path, UnsyncedFile> files = new TreeMap<>();
  private final Map<Path, List<Undo>> unsyncedEntries = new TreeMap<>();
  private final Map<Path, Long> roomBytes = new LinkedHashMap<>();
  private final Set<FileChannel> openChannels = new LinkedHashSet<>();
  private long operationsLeft = Long.MAX_VALUE;
  private int goodSyncsLeft;
  private int badSyncsLeft;
  private boolean ignoringSyncs;
  private boolean keepingNothing;
  private boolean crashed;
  private boolean outOfDescriptors;
  private volatile Consumer<Path> syncWatcher = _ -> {};

  public FaultyDisk(long seed) {
    // Neighbouring seeds start java.util.Random on nearly the same first value.
    random = new Random(new Random(seed).nextLong());
  }

  /** Cuts the power. Does nothing the second time. */
  public synchronized void crash() {
    if (crashed) {
      return;
    }
    crashed = true;
    try {
      for (FileChannel channel : openChannels) {
        channel.close();
      }
      for (UnsyncedFile file : files.values()) {
        unlessGone(() -> file.wreck(random, keepingNothing));
      }
      for (List<Undo> entries : unsyncedEntries.values()) {
        for (int lost = random.nextInt(entries.size() + 1); lost > 0; lost--) {
          unlessGone(entries.removeLast());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A node deletes whole folders past this disk and its lock, so a file may go at any moment. */
  private static void unlessGone(Undo undo) throws IOException {
    try {
      undo.run();
    } catch (NoSuchFileException _) {
      // That deletion counts as durable.
    } catch (FileNotFoundException e) {
      // RandomAccessFile throws this for any file that it cannot open.
      if (!String.valueOf(e.getMessage()).endsWith("(No such file or directory)")) {
        throw e;
      }
    }
  }

  /** Cuts the power in place of the next change or sync after this many. */
  public synchronized void crashAfter(int operations) {
    operationsLeft = operations;
  }

  public synchronized boolean hasCrashed() {
    return crashed;
  }

  /** Crashes, if it has not yet, and returns the disks as the next boot finds them. */
  public synchronized FaultyDisk restarted() {
    crash();
    return new FaultyDisk(random.nextLong());
  }

  /** Lets the files under a folder grow by only this much. A write past it is cut, and fails. */
  public synchronized void limitRoom(Path folder, long bytes) {
    roomBytes.put(folder.toAbsolutePath(), bytes);
  }

  /** After {@code good} more syncs, {@code bad} ones fail and leave their data unsynced. */
  public synchronized void failSyncs(int good, int bad) {
    goodSyncsLeft = good;
    badSyncsLeft = bad;
  }

  /** Syncs report success and do nothing: for showing that a check would notice. */
  public synchronized void ignoreSyncs() {
    ignoringSyncs = true;
  }

  /** Makes a crash drop every unsynced sector, not just some. */
  public synchronized void keepNothingUnsynced() {
    keepingNothing = true;
  }

  /** The watcher hears of each sync before it happens, and outside this disk's lock. */
  public void watchSyncs(Consumer<Path> watcher) {
    syncWatcher = watcher;
  }

  public synchronized void setOutOfDescriptors(boolean out) {
    outOfDescriptors = out;
  }

  /** Ends the limits on room and the failing of syncs. */
  public synchronized void heal() {
    roomBytes.clear();
    badSyncsLeft = 0;
  }

  @Override
  public synchronized FileChannel open(Path file, OpenOption... options) throws IOException {
    requirePower();
    if (outOfDescriptors) {
      throw new FileSystemException(file.toString(), null, "Too many open files");
    }
    Path path = file.toAbsolutePath();
    boolean existed = Files.exists(path);
    List<OpenOption> kept = new ArrayList<>(Arrays.asList(options));
    boolean truncate = kept.remove(StandardOpenOption.TRUNCATE_EXISTING);
    FileChannel real = FileChannel.open(path, kept.toArray(OpenOption[]::new));
    openChannels.add(real);
    if (!existed) {
      files.remove(path);
      entriesBeside(path).add(() -> Files.deleteIfExists(path));
    }
    FileChannel channel =
        new FaultyChannel(this, real, files.computeIfAbsent(path, UnsyncedFile::new));
    return truncate ? channel.truncate(0) : channel;
  }

  @Override
  public synchronized void rename(Path from, Path to) throws IOException {
    beforeChange();
    Path source = from.toAbsolutePath();
    Path target = to.toAbsolutePath();
    Undo bringBackTarget = Files.exists(source) ? forget(target) : () -> {};
    Disk.REAL.rename(source, target);
    UnsyncedFile moved = files.remove(source);
    if (moved != null) {
      moved.moveTo(target);
      files.put(target, moved);
    }
    entriesBeside(target)
        .add(
            () -> {
              if (Files.exists(target)) {
                Disk.REAL.rename(target, source);
                bringBackTarget.run();
              }
            });
  }

  @Override
  public synchronized void delete(Path file) throws IOException {
    beforeChange();
    Path path = file.toAbsolutePath();
    if (Files.isRegularFile(path)) {
      entriesBeside(path).add(forget(path));
    }
    Files.deleteIfExists(path);
  }

  /** The syncs wait until the lock is free, since their watcher may take locks of its own. */
  @Override
  public void createFolder(Path folder) throws IOException {
    List<Path> toSync = new ArrayList<>();
    Disk withoutSyncs =
        new Disk() {
          @Override
          public void syncFolder(Path parent) {
            toSync.add(parent);
          }
        };
    synchronized (this) {
      requirePower();
      withoutSyncs.createFolder(folder);
    }
    for (Path parent : toSync) {
      syncFolder(parent);
    }
  }

  @Override
  public void syncFolder(Path folder) throws IOException {
    announceSync(folder.toAbsolutePath());
    sync(() -> unsyncedEntries.remove(folder.toAbsolutePath()));
  }

  void announceSync(Path path) {
    syncWatcher.accept(path);
  }

  synchronized void sync(Runnable makeDurable) throws IOException {
    beforeChange();
    if (goodSyncsLeft-- <= 0 && badSyncsLeft > 0) {
      badSyncsLeft--;
      throw new IOException("Input/output error");
    }
    if (!ignoringSyncs) {
      makeDurable.run();
    }
  }

  /** How much of the wanted growth there is room for. Negative growth gives room back. */
  synchronized long takeRoom(Path file, long bytes) {
    for (Map.Entry<Path, Long> room : roomBytes.entrySet()) {
      if (file.startsWith(room.getKey())) {
        bytes = Math.min(bytes, room.getValue());
        room.setValue(room.getValue() - bytes);
      }
    }
    return bytes;
  }

  synchronized void beforeChange() throws IOException {
    if (operationsLeft-- == 0) {
      crash();
    }
    requirePower();
  }

  synchronized void closed(FileChannel real) {
    openChannels.remove(real);
  }

  private void requirePower() throws IOException {
    if (crashed) {
      throw new IOException("The power is off");
    }
  }

  /** Stops tracking a file that is about to vanish, and returns how a crash would bring it back. */
  private Undo forget(Path path) throws IOException {
    if (!Files.exists(path)) {
      return () -> {};
    }
    takeRoom(path, -Files.size(path));
    UnsyncedFile file = files.remove(path);
    if (file != null) {
      file.wreck(random, keepingNothing);
    }
    byte[] content = Files.readAllBytes(path);
    return () -> {
      if (Files.isDirectory(path.getParent())) {
        Files.write(path, content);
      }
    };
  }

  private List<Undo> entriesBeside(Path path) {
    return unsyncedEntries.computeIfAbsent(path.getParent(), folder -> new ArrayList<>());
  }
}
