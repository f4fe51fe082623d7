package nearjoin.records.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import nearjoin.common.disk.Folders;

/**
 * Keeps copies of files that are about to be changed or deleted, in a folder {@code
 * set-aside-TIME-*} beside them. A folder gets that name only once it is whole.
 */
record SetAsideFolders(StoreFolders folders) {
  private static final String UNFINISHED = "set-aside.pending";
  private static final DateTimeFormatter MOMENT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HHmmss.SSS'Z-'").withZone(ZoneOffset.UTC);

  /** Copies those of the files that exist, durably, and returns the new folders. */
  List<Path> copy(List<Path> files) {
    return copy(files, Map.of());
  }

  /** {@code elsewhere} has the originals of those files that are not at their own path. */
  List<Path> copy(List<Path> files, Map<Path, Path> elsewhere) {
    deleteUnfinished();
    String name = "set-aside-" + MOMENT.format(Instant.now()) + UUID.randomUUID();
    List<Path> made = new ArrayList<>();
    StoreFolders.change(
        folders.paths(),
        folder -> {
          List<Path> own =
              files.stream()
                  .filter(it -> folder.equals(it.getParent()))
                  .filter(it -> Files.exists(elsewhere.getOrDefault(it, it)))
                  .toList();
          if (!own.isEmpty()) {
            made.add(copy(own, elsewhere, folder, name));
          }
        });
    return made;
  }

  /** The originals of an unfinished copy have not been touched. */
  void deleteUnfinished() {
    StoreFolders.change(folders.paths(), folder -> Folders.delete(folder.resolve(UNFINISHED)));
  }

  private Path copy(List<Path> files, Map<Path, Path> elsewhere, Path folder, String name)
      throws IOException {
    Path unfinished =
        Files.createDirectory(
            folder.resolve(UNFINISHED),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (Path file : files) {
      Path copy =
          Files.copy(elsewhere.getOrDefault(file, file), unfinished.resolve(file.getFileName()));
      folders.edit(List.of(copy), channel -> channel.force(false));
    }
    folders.disk().syncFolder(unfinished);
    folders.disk().rename(unfinished, folder.resolve(name));
    folders.disk().syncFolder(folder);
    return folder.resolve(name);
  }
}
