package nearjoin.records.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.SealedFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.FolderStamp;
import nearjoin.common.identity.Stamp;

/**
 * The folders that each hold a copy of an office's records, and the names of the files in them.
 *
 * @param paths the store's folder, then the mirror's if there is one
 */
record StoreFolders(Disk disk, Stamp stamp, List<Path> paths) {
  private static final String MARK_NAME = "acknowledged";
  private static final String LOG_GLOB = "records-*.log";
  private static final Pattern LOG_NAME = Pattern.compile("records-([0-9]{1,18})\\.log");

  /** Something done to a file, which may fail. */
  interface Action<T> {
    void on(T target) throws IOException;
  }

  String office() {
    return stamp.office();
  }

  /** Throws if a folder says that it is another's. */
  void requireOwn() {
    for (Path folder : paths) {
      new FolderStamp(disk, folder).read().ifPresent(found -> requireOwn(found, folder));
    }
  }

  void requireOwn(Stamp found, Path where) {
    try {
      stamp.requireSame(found, where);
    } catch (NearjoinException e) {
      String remedy =
          found.office().equals(office())
              ? " If these records are to move to this cluster, use 'nearjoin restore --adopt'."
              : "";
      throw new NearjoinException(e.code(), e.getMessage() + remedy, e);
    }
  }

  /** Stamps the folders that have no stamp yet. */
  void claim() {
    paths.forEach(folder -> new FolderStamp(disk, folder).claim(stamp));
  }

  List<Path> stamps() {
    return named(FolderStamp.FILE_NAME);
  }

  List<Path> logs(long generation) {
    return named(String.format(Locale.ROOT, "records-%012d.log", generation));
  }

  /** Where a compaction builds a generation. Such a file counts for nothing until it is renamed. */
  List<Path> pendingLogs() {
    return named("records" + SealedFile.PENDING_SUFFIX);
  }

  /** Where a restore keeps the backup's log while it works. */
  Path unpackedBackup() {
    return paths.getFirst().resolve("backup.unpacked");
  }

  Path overdueClock() {
    return paths.getFirst().resolve("droppable-since");
  }

  List<Path> marks() {
    return named(MARK_NAME);
  }

  List<Path> witnessedMarks() {
    return named("witnessed");
  }

  /** In a folder that was set aside, the register of sources as it was beside those logs. */
  List<Path> keptRegisters() {
    return named("sources.kept");
  }

  static Path markBeside(Path log) {
    return log.resolveSibling(MARK_NAME);
  }

  List<Path> locks() {
    return named("records.lock");
  }

  /** The generations of which some folder holds a log. */
  List<Long> generations() {
    List<Long> found = new ArrayList<>();
    for (Path folder : paths) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, LOG_GLOB)) {
        for (Path file : files) {
          Matcher name = LOG_NAME.matcher(String.valueOf(file.getFileName()));
          if (name.matches()) {
            found.add(Long.parseLong(name.group(1)));
          }
        }
      } catch (IOException e) {
        throw DiskErrors.cannotRead(folder, e);
      }
    }
    return found.stream().distinct().sorted().toList();
  }

  /** A new folder is open to its owner only. One that an operator has made keeps its mode. */
  void createMissing() {
    change(
        paths,
        folder -> {
          boolean missing = !Files.isDirectory(folder);
          disk.createFolder(folder);
          if (missing) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
          }
        });
  }

  /** Names the first folder whose disk could not take a frame of the largest size. */
  Optional<String> lackOfRoom() {
    for (Path folder : paths) {
      try {
        if (disk.freeBytes(folder) < Frame.MAX_BYTES) {
          return Optional.of("The disk of " + folder + " is full. Make room.");
        }
      } catch (IOException e) {
        return Optional.ofNullable(DiskErrors.cannotRead(folder, e).getMessage());
      }
    }
    return Optional.empty();
  }

  void syncFolders() {
    change(paths, disk::syncFolder);
  }

  void delete(List<Path> files) {
    change(files, disk::delete);
  }

  /** Opens each file for writing, and creates it if it is missing. */
  void edit(List<Path> files, Action<FileChannel> action) {
    change(
        files,
        file -> {
          try (FileChannel channel = disk.open(file, CREATE, WRITE)) {
            action.on(channel);
          }
        });
  }

  /** Stops at the first failure, and names its file. */
  static void change(List<Path> files, Action<Path> action) {
    for (Path file : files) {
      try {
        action.on(file);
      } catch (IOException e) {
        throw DiskErrors.cannotWrite(file, e);
      }
    }
  }

  private List<Path> named(String name) {
    return paths.stream().map(folder -> folder.resolve(name)).toList();
  }
}
