package nearjoin.records.store;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Brings a stopped office's records back. It deletes no acknowledged write: what it cannot keep in
 * the store, it keeps in a folder {@code set-aside-*} there.
 */
public final class Restore {
  /** How to treat what the store and its mirror still hold. */
  public enum Mode {
    /** The backup is one more copy: it fills gaps, and later writes stay. Refuses any loss. */
    MERGE,
    /** As {@link #MERGE}, but gives up everything from the first place that no copy can read. */
    SALVAGE,
    /** The store becomes the backup, whatever it held. */
    REPLACE
  }

  private record Unpacked(
      Backup backup, @Nullable WitnessedMark witnessed, Map<Attachment, byte[]> attached) {}

  private final StoreFolders folders;
  private final @Nullable Runnable beforeAdoption;
  private final List<Path> registers;

  public Restore(Disk disk, Stamp stamp, List<Path> folders) {
    this(new StoreFolders(disk, stamp, List.copyOf(folders)), null, List.of());
  }

  private Restore(StoreFolders folders, @Nullable Runnable beforeAdoption, List<Path> registers) {
    this.folders = folders;
    this.registers = registers;
    this.beforeAdoption = beforeAdoption;
  }

  /**
   * Takes this office's backup and folders although they are from another cluster.
   *
   * @param beforeAdoption runs once nothing can be refused any more, but before a node of the new
   *     cluster can start on the folders
   */
  public Restore adopting(Runnable beforeAdoption) {
    return new Restore(folders, beforeAdoption, registers);
  }

  /**
   * Sets the register of sources aside with the logs, since a start on a shorter store cuts it.
   *
   * @param registers its copy on each folder's disk, in their order
   */
  public Restore keeping(List<Path> registers) {
    return new Restore(folders, beforeAdoption, List.copyOf(registers));
  }

  /** Returns the position that the store has afterwards. The file may be a pipe. */
  public Position from(Path backupFile, Mode mode) {
    try (FolderLock _ = new FolderLock(folders)) {
      try {
        Path log = folders.unpackedBackup();
        Unpacked unpacked = unpack(backupFile, log);
        Backup backup = unpacked.backup();
        HighWaterMark mark = new HighWaterMark(backupFile, backup.position());
        return recover(List.of(new Recovery.Spare(backup.generation(), log, mark)), unpacked, mode);
      } finally {
        folders.delete(List.of(folders.unpackedBackup()));
      }
    }
  }

  /** Salvages or adopts what the folders hold. */
  public Position withoutBackup(Mode mode) {
    if (mode == Mode.REPLACE) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, "--replace needs a backup file.");
    }
    try (FolderLock _ = new FolderLock(folders)) {
      return recover(List.of(), null, mode);
    }
  }

  private Position recover(List<Recovery.Spare> spares, @Nullable Unpacked unpacked, Mode mode) {
    if (beforeAdoption == null) {
      folders.requireOwn();
    }
    if (mode == Mode.REPLACE) {
      folders.delete(setAside());
      folders.delete(folders.witnessedMarks());
    }
    Recovery recovery = Recovery.survey(folders, spares);
    if (mode == Mode.SALVAGE) {
      setAside();
      recovery.noteAllSetAside();
    } else {
      recovery.requireAcknowledged().requireNothingGivenUp();
    }
    if (unpacked != null) {
      unpacked.attached().forEach((each, bytes) -> each.restoredIn(folders).write(bytes));
    }
    Log log = recovery.repair();
    WitnessedMark ofBackup = unpacked == null ? null : unpacked.witnessed();
    if (ofBackup != null && log.index().position().equals(spares.getFirst().mark().position())) {
      ofBackup.saveDurably(folders);
      folders.syncFolders();
    }
    if (mode == Mode.SALVAGE) {
      CompressionLibrary.load(folders.paths().getFirst());
      ErasedVersions.deleteLiveOnes(log);
    }
    if (beforeAdoption != null) {
      beforeAdoption.run();
      folders.delete(folders.stamps());
    }
    folders.claim();
    return log.index().position();
  }

  private Unpacked unpack(Path backupFile, Path target) {
    try (var in = new BufferedInputStream(Backup.sealed(folders.disk(), backupFile).open())) {
      Backup backup = Backup.read(in);
      LogHeader.checkOffice(backup.office(), folders.office(), backupFile);
      if (backup.cluster() != null && beforeAdoption == null) {
        folders.requireOwn(new Stamp(backup.cluster(), backup.office()), backupFile);
      }
      Map<Attachment, byte[]> attached = Attachment.read(in);
      Frame head = new Frame(in.readNBytes(WitnessedMark.FRAME_BYTES));
      boolean marked = head.length() == WitnessedMark.FRAME_BYTES && head.kind() == Frame.WITNESSED;
      folders.edit(
          List.of(target),
          file -> {
            OutputStream out = Channels.newOutputStream(file.truncate(0));
            out.write(marked ? new byte[0] : head.bytes());
            in.transferTo(out);
          });
      return new Unpacked(backup, marked ? WitnessedMark.decode(head, backupFile) : null, attached);
    } catch (IOException e) {
      throw DiskErrors.cannotRead(backupFile, e);
    }
  }

  /** Copies the logs, marks and registers durably, and returns the original logs and marks. */
  private List<Path> setAside() {
    List<Path> files = new ArrayList<>(folders.marks());
    folders.generations().forEach(generation -> files.addAll(folders.logs(generation)));
    Map<Path, Path> kept = new HashMap<>();
    for (int disk = 0; disk < registers.size(); disk++) {
      kept.put(folders.keptRegisters().get(disk), registers.get(disk));
    }
    List<Path> all = Stream.concat(files.stream(), kept.keySet().stream()).toList();
    var _ = new SetAsideFolders(folders).copy(all, kept);
    return files;
  }
}
