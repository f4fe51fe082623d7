package nearjoin.records.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import nearjoin.common.disk.Disk;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.identity.Stamp;

/** Gives a node without a store the guards that a store gives an office's folders. */
public final class HubFolders implements AutoCloseable {
  private final FolderLock lock;

  /**
   * Keeps a second process out, and refuses folders that are another node's or hold records.
   *
   * @param store where an office would have its store
   */
  public HubFolders(Disk disk, Stamp stamp, Path data, Path mirror, Path store) {
    List<Path> existing = Stream.of(store, mirror).filter(Files::isDirectory).toList();
    if (!new StoreFolders(disk, stamp, existing).generations().isEmpty()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "%s or %s holds an office's records, so no hub starts there. Nothing was changed."
              .formatted(store, mirror));
    }
    StoreFolders folders = new StoreFolders(disk, stamp, List.of(data, mirror));
    lock = new FolderLock(folders);
    try {
      folders.requireOwn();
      CompressionLibrary.load(data);
      LogWriter.attempt(folders::claim);
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  @Override
  public void close() {
    lock.close();
  }
}
