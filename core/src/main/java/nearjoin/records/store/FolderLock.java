package nearjoin.records.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Keeps a second process out of a store and its mirror. The system frees it if its holder dies. */
final class FolderLock implements AutoCloseable {
  private final Map<Path, FileChannel> held = new HashMap<>();

  /** Creates the folders if they are missing. */
  FolderLock(StoreFolders folders) {
    try {
      folders.createMissing();
      StoreFolders.change(
          folders.locks(), file -> lock(file, folders.disk().open(file, CREATE, WRITE)));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    held.forEach((file, channel) -> StoreFolders.change(List.of(file), _ -> channel.close()));
  }

  private void lock(Path file, FileChannel channel) throws IOException {
    if (!tryLock(channel)) {
      channel.close();
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          file.getParent()
              + " is in use. Stop the node that has it open, and give every store and every mirror"
              + " a folder of its own.");
    }
    held.put(file, channel);
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }
}
