package nearjoin.common.disk;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Clears folders away. Only {@link #syncTree} syncs, and links are not followed. */
public final class Folders {
  private Folders() {}

  /** Creates the folder if needed, and deletes the entries whose names are unwanted. */
  public static Path sweep(Path folder, Predicate<String> unwanted) throws IOException {
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(Files.createDirectories(folder))) {
      for (Path entry : entries) {
        if (unwanted.test(entry.getFileName().toString())) {
          delete(entry);
        }
      }
    }
    return folder;
  }

  public static Path empty(Path folder) throws IOException {
    return sweep(folder, _ -> true);
  }

  /** Makes all deletions so far durable, in the folder and in those below it. */
  public static void syncTree(Disk disk, Path folder) throws IOException {
    try (DirectoryStream<Path> below =
        Files.newDirectoryStream(folder, it -> Files.isDirectory(it, LinkOption.NOFOLLOW_LINKS))) {
      for (Path entry : below) {
        syncTree(disk, entry);
      }
      disk.syncFolder(folder);
    } catch (NoSuchFileException _) {
      // It has been deleted meanwhile, and its parent is synced next.
    }
  }

  public static void delete(Path path) throws IOException {
    while (true) {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        empty(path);
      }
      try {
        Files.deleteIfExists(path);
        return;
      } catch (DirectoryNotEmptyException _) {
        // A task that is being ended has added a file meanwhile.
      }
    }
  }
}
