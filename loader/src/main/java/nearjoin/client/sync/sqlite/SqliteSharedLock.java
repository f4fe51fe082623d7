package nearjoin.client.sync.sqlite;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/**
 * The lock that every SQLite reader holds on the database's file, taken without SQLite. While it is
 * held, an application in WAL mode can save, but cannot remove its -wal and -shm files as it
 * closes, nor make the checkpoint that goes with that.
 *
 * <p>Closing any descriptor of a file ends all the process's locks on it. So this stays open for as
 * long as the connection that it serves.
 */
final class SqliteSharedLock implements Closeable {
  /** SHARED_FIRST and SHARED_SIZE of SQLite's os.h, which are part of its file format. */
  private static final long FIRST_BYTE = 0x4000_0002;

  private static final long BYTES = 510;

  private final FileChannel channel;
  private boolean held;

  SqliteSharedLock(Path database) throws IOException {
    channel = FileChannel.open(database);
  }

  /** Whether it is held now. It is not while an application has the file to itself. */
  boolean tryToHold() throws IOException {
    try {
      held = held || channel.tryLock(FIRST_BYTE, BYTES, /* shared= */ true) != null;
      return held;
    } catch (OverlappingFileLockException heldByAnotherPass) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
