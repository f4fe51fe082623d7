package nearjoin.common.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** An open file of a {@link FaultyDisk}, which it tells of every change and sync. */
final class FaultyChannel extends FileChannel {
  private static final int TRANSFER_BYTES = 8192;

  private final FaultyDisk disk;
  private final FileChannel real;
  private final UnsyncedFile file;

  FaultyChannel(FaultyDisk disk, FileChannel real, UnsyncedFile file) {
    this.disk = disk;
    this.real = real;
    this.file = file;
  }

  @Override
  public int write(ByteBuffer source, long offset) throws IOException {
    synchronized (disk) {
      disk.beforeChange();
      long growth = Math.max(0, offset + source.remaining() - real.size());
      long refused = growth - disk.takeRoom(file.path(), growth);
      byte[] bytes = new byte[(int) Math.max(0, source.remaining() - refused)];
      source.get(bytes);
      file.beforeWrite(offset, bytes);
      real.write(ByteBuffer.wrap(bytes), offset);
      if (refused > 0) {
        throw new IOException("No space left on device");
      }
      return bytes.length;
    }
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    long offset = real.position();
    int written = write(source, offset);
    real.position(offset + written);
    return written;
  }

  @Override
  public long write(ByteBuffer[] sources, int first, int count) throws IOException {
    long written = 0;
    for (int i = first; i < first + count; i++) {
      written += write(sources[i]);
    }
    return written;
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long offset, long count) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(count, TRANSFER_BYTES));
    source.read(buffer);
    return write(buffer.flip(), offset);
  }

  @Override
  public FileChannel truncate(long length) throws IOException {
    synchronized (disk) {
      disk.beforeChange();
      if (length < real.size()) {
        disk.takeRoom(file.path(), length - real.size());
        file.beforeTruncation(length);
        real.truncate(length);
      }
      return this;
    }
  }

  @Override
  public void force(boolean metadata) throws IOException {
    disk.announceSync(file.path());
    disk.sync(file::synced);
  }

  @Override
  protected void implCloseChannel() throws IOException {
    real.close();
    disk.closed(real);
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    return real.read(target);
  }

  @Override
  public long read(ByteBuffer[] targets, int first, int count) throws IOException {
    return real.read(targets, first, count);
  }

  @Override
  public int read(ByteBuffer target, long offset) throws IOException {
    return real.read(target, offset);
  }

  @Override
  public long transferTo(long offset, long count, WritableByteChannel target) throws IOException {
    return real.transferTo(offset, count, target);
  }

  @Override
  public long position() throws IOException {
    return real.position();
  }

  @Override
  public FileChannel position(long offset) throws IOException {
    real.position(offset);
    return this;
  }

  @Override
  public long size() throws IOException {
    return real.size();
  }

  /** Writes through a mapping could not be tracked, so every mapping is read-only. */
  @Override
  public MappedByteBuffer map(MapMode mode, long offset, long size) throws IOException {
    return real.map(MapMode.READ_ONLY, offset, size);
  }

  @Override
  public FileLock lock(long offset, long size, boolean shared) throws IOException {
    return real.lock(offset, size, shared);
  }

  @Override
  public FileLock tryLock(long offset, long size, boolean shared) throws IOException {
    return real.tryLock(offset, size, shared);
  }
}
