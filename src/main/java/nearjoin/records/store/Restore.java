package nearjoin.records.store;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.SealedInput;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;

/**
 * Brings a stopped office's records back. It deletes no acknowledged write: what it cannot keep in
 * the store, it keeps in a folder {@code set-aside-*} there.
 */
public final class Restore {
  private static final DateTimeFormatter MOMENT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HHmmss.SSS'Z-'").withZone(ZoneOffset.UTC);

  /** How to treat what the store and its mirror still hold. */
  public enum Mode {
    /** The backup is one more copy: it fills gaps, and later writes stay. Refuses any loss. */
    MERGE,
    /** As {@link #MERGE}, but gives up everything from the first place that no copy can read. */
    SALVAGE,
    /** The store becomes the backup, whatever it held. */
    REPLACE
  }

  private final StoreFolders folders;
  private final boolean adopts;

  public Restore(Disk disk, Stamp stamp, List<Path> folders) {
    this(new StoreFolders(disk, stamp, List.copyOf(folders)), false);
  }

  private Restore(StoreFolders folders, boolean adopts) {
    this.folders = folders;
    this.adopts = adopts;
  }

  /** Takes this office's backup and folders although they are from another cluster. */
  public Restore adopting() {
    return new Restore(folders, true);
  }

  /** Returns the position that the store has afterwards. */
  public Position from(Path backupFile, Mode mode) {
    try (FolderLock _ = new FolderLock(folders)) {
      List<Path> unpacked = List.of(folders.paths().getFirst().resolve("backup.unpacked"));
      try {
        return recover(List.of(unpack(backupFile, unpacked.getFirst())), mode);
      } finally {
        folders.delete(unpacked);
      }
    }
  }

  /** Salvages or adopts what the folders hold. */
  public Position withoutBackup(Mode mode) {
    if (mode == Mode.REPLACE) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "--replace needs a backup file.");
    }
    try (FolderLock _ = new FolderLock(folders)) {
      return recover(List.of(), mode);
    }
  }

  private Position recover(List<Recovery.Spare> spares, Mode mode) {
    if (!adopts) {
      folders.requireOwn();
    }
    if (mode == Mode.REPLACE) {
      folders.delete(setAside());
    }
    Recovery recovery = Recovery.survey(folders, spares);
    if (mode == Mode.SALVAGE) {
      setAside();
    } else {
      recovery.requireAcknowledged();
    }
    Position position = recovery.repair().index().position();
    if (adopts) {
      folders.delete(folders.stamps());
    }
    folders.claim();
    return position;
  }

  private Recovery.Spare unpack(Path backupFile, Path target) {
    try (SealedInput in = Backup.sealed(folders.disk(), backupFile).open()) {
      Backup backup = Backup.read(in);
      LogHeader.checkOffice(backup.office(), folders.office(), backupFile);
      if (backup.cluster() != null && !adopts) {
        folders.requireOwn(new Stamp(backup.cluster(), backup.office()), backupFile);
      }
      folders.edit(
          List.of(target), file -> in.transferTo(Channels.newOutputStream(file.truncate(0))));
      return new Recovery.Spare(
          backup.generation(), target, new HighWaterMark(backupFile, backup.position()));
    } catch (IOException e) {
      throw DiskErrors.cannotRead(backupFile, e);
    }
  }

  /** Copies the logs and marks durably, and returns the originals. The names sort by time. */
  private List<Path> setAside() {
    List<Path> files = new ArrayList<>(folders.marks());
    folders.generations().forEach(generation -> files.addAll(folders.logs(generation)));
    files.removeIf(file -> !Files.exists(file));
    String name = "set-aside-" + MOMENT.format(Instant.now());
    StoreFolders.change(
        folders.paths(),
        folder ->
            copyAside(folder, name, files.stream().filter(file -> isIn(folder, file)).toList()));
    return files;
  }

  private void copyAside(Path folder, String name, List<Path> files) throws IOException {
    if (!files.isEmpty()) {
      Path aside = Files.createTempDirectory(folder, name);
      for (Path file : files) {
        Path copy = Files.copy(file, aside.resolve(file.getFileName()));
        folders.edit(List.of(copy), channel -> channel.force(false));
      }
      folders.disk().syncFolder(aside);
      folders.disk().syncFolder(folder);
    }
  }

  private static boolean isIn(Path folder, Path file) {
    return folder.equals(file.getParent());
  }
}
