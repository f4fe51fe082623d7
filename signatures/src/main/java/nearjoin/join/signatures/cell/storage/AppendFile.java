package nearjoin.join.signatures.cell.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;
import nearjoin.common.disk.Disk;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;

/**
 * A header and then bytes, whose length and checksums are kept elsewhere. The file is opened for
 * each call: an interrupt would close a channel for good, and a node may hold many tables.
 */
record AppendFile(Path path, FileFormat format) {
  /** The JDK copies a heap buffer through a direct one of the same size. */
  private static final int STEP_BYTES = 1 << 16;

  static int checksum(byte[] bytes, int from, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }

  /** Replaces whatever a failed write or a lost checkpoint left from that position on. */
  void write(long position, byte[] bytes) {
    try {
      if (position == FileFormat.HEADER_BYTES) {
        Files.createDirectories(folder());
        Files.write(path, format.header());
      }
      try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
        channel.truncate(position);
        for (int done = 0; done < bytes.length; ) {
          int step = Math.min(STEP_BYTES, bytes.length - done);
          done += channel.write(ByteBuffer.wrap(bytes, done, step), position + done);
        }
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  void read(long position, byte[] into, int length) {
    try (FileChannel channel = FileChannel.open(path)) {
      for (int done = 0; done < length; ) {
        int step = Math.min(STEP_BYTES, length - done);
        int count = channel.read(ByteBuffer.wrap(into, done, step), position + done);
        if (count < 0) {
          throw DiskErrors.damaged(path, "it is shorter than " + (position + length) + " bytes");
        }
        done += count;
      }
    } catch (NoSuchFileException e) {
      throw DiskErrors.damaged(path, "it is missing");
    } catch (IOException e) {
      throw DiskErrors.cannotRead(path, e);
    }
  }

  /** Throws unless the file has the right header and at least this length. */
  void check(long length) {
    byte[] header = new byte[FileFormat.HEADER_BYTES];
    read(0, header, header.length);
    format.check(header, path);
    read(length - 1, header, 1);
  }

  private Path folder() {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  void sync() {
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      channel.force(false);
      Disk.REAL.syncFolder(folder());
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }
}
