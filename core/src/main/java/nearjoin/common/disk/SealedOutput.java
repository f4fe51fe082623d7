package nearjoin.common.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.zip.CRC32C;

/** The buffered content of a {@link SealedFile}. Closing it without {@link #commit} discards it. */
public final class SealedOutput extends OutputStream {
  private final Disk disk;
  private final Path path;
  private final Path folder;
  private final Path pending;
  private final FileChannel channel;
  private final ByteBuffer chunk = ByteBuffer.allocate(SealedFile.CHUNK_BYTES);
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer header;

  SealedOutput(SealedFile file) {
    disk = file.disk();
    path = file.path();
    folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
    pending = path.resolveSibling(path.getFileName() + SealedFile.PENDING_SUFFIX);
    header = ByteBuffer.wrap(file.format().header());
    try {
      if (!Files.isDirectory(folder)) {
        disk.createFolder(folder);
      }
      disk.delete(pending);
      if (file.secret()) {
        Files.createFile(
            pending,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      }
      channel = disk.open(pending, CREATE, WRITE);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  @Override
  public void write(int value) {
    makeRoom();
    chunk.put((byte) value);
  }

  @Override
  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      makeRoom();
      int part = Math.min(length - done, chunk.remaining());
      chunk.put(bytes, offset + done, part);
      done += part;
    }
  }

  /** Syncs the content, puts it in the file's place, and syncs the folder. */
  public void commit() {
    if (chunk.position() > 0) {
      writeChunk();
    }
    writeChunk();
    try {
      channel.force(true);
      channel.close();
      disk.rename(pending, path);
      disk.syncFolder(folder);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
      disk.delete(pending);
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }

  private void makeRoom() {
    if (!chunk.hasRemaining()) {
      writeChunk();
    }
  }

  private void writeChunk() {
    checksum.update(chunk.array(), 0, chunk.position());
    ByteBuffer framed = ByteBuffer.allocate(header.remaining() + chunk.position() + 8);
    framed.put(header).putInt(chunk.position()).put(chunk.flip());
    framed.putInt((int) checksum.getValue()).flip();
    chunk.clear();
    try {
      while (framed.hasRemaining()) {
        channel.write(framed);
      }
    } catch (IOException e) {
      throw DiskErrors.cannotWrite(path, e);
    }
  }
}
