package nearjoin.common.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** The operations on which durability rests. Data is safe only after {@link FileChannel#force}. */
public interface Disk {
  Disk REAL = new Disk() {};

  default FileChannel open(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, options);
  }

  default void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Does nothing if the file is absent. */
  default void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  /**
   * Creates the folder and any missing parents, durably. One that exists is made durable too, since
   * its maker may have crashed before that.
   */
  default void createFolder(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    } else if (!Files.isDirectory(folder)) {
      createFolder(parent);
      Files.createDirectories(folder);
    }
    // This user has made nothing in a folder that it cannot change, and may not even open it.
    if (Files.isWritable(parent)) {
      syncFolder(parent);
    }
  }

  /** What this process may still write to the folder's file system. */
  default long freeBytes(Path folder) throws IOException {
    return Files.getFileStore(folder).getUsableSpace();
  }

  /** Makes the folder's creations and renames durable. */
  default void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
