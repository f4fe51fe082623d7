package nearjoin.cli.command;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** Lets one backup at a time write a file. The system frees the lock if its holder dies. */
final class BackupLock implements AutoCloseable {
  private final Path path;
  private final FileChannel channel;

  BackupLock(Path backup) throws IOException {
    // Not ".lock", which a job's own `flock` may hold.
    path = backup.resolveSibling(backup.getFileName() + ".nearjoin-lock");
    try {
      channel = FileChannel.open(path, CREATE, WRITE);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
    if (!tryLock()) {
      channel.close();
      throw new NearjoinException(
          ErrorCode.NOT_ALLOWED,
          "Another backup is writing " + backup + ". Let it end, or choose another name.");
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(path);
      // Tells a process that had opened the deleted file that its lock would keep nobody out.
      channel.write(ByteBuffer.allocate(1));
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return channel.tryLock() != null && channel.size() == 0;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }
}
