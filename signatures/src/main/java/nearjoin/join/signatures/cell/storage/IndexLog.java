package nearjoin.join.signatures.cell.storage;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;

/**
 * The changes to a segment's index and flags, which loading replays. After the header, each frame
 * is its length (4), its CRC-32C (4) and whole entries. A digest chains the frames' checksums.
 */
final class IndexLog {
  private static final int FRAME_HEADER_BYTES = 8;
  private static final int FRAME_BYTES = 1 << 20;

  private final AppendFile file;
  private ByteWriter pending = new ByteWriter();
  private long bytes;
  private long digest;

  IndexLog(AppendFile file, long bytes, long digest) {
    this.file = file;
    this.bytes = bytes;
    this.digest = digest;
  }

  /** Where the next entry is to be written. */
  ByteWriter append() {
    return pending;
  }

  void flushIfLarge() {
    if (pending.size() >= FRAME_BYTES) {
      flush();
    }
  }

  void flush() {
    if (pending.size() == 0) {
      return;
    }
    byte[] entries = pending.toBytes();
    int checksum = AppendFile.checksum(entries, 0, entries.length);
    ByteBuffer frame = ByteBuffer.allocate(FRAME_HEADER_BYTES + entries.length);
    file.write(bytes, frame.putInt(entries.length).putInt(checksum).put(entries).array());
    pending = new ByteWriter();
    bytes += frame.capacity();
    digest = chain(digest, checksum);
  }

  /** Gives the entries up to the last flush, and throws unless they are the ones it has written. */
  void replay(Consumer<ByteReader> applyEntry) {
    if (bytes > FileFormat.HEADER_BYTES) {
      file.check(bytes);
    }
    long found = 0;
    for (long at = FileFormat.HEADER_BYTES; at < bytes; ) {
      byte[] frame = readFrame(at);
      at += FRAME_HEADER_BYTES + frame.length;
      found = chain(found, AppendFile.checksum(frame, 0, frame.length));
      for (ByteReader entries = new ByteReader(frame); entries.remaining() > 0; ) {
        applyEntry.accept(entries);
      }
    }
    if (found != digest) {
      throw DiskErrors.damaged(file.path(), "it is not the one that the checkpoint names");
    }
  }

  long bytes() {
    return bytes;
  }

  long digest() {
    return digest;
  }

  CommittedFile committed() {
    return new CommittedFile(file.path(), bytes, false);
  }

  void sync() {
    file.sync();
  }

  private byte[] readFrame(long at) {
    ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
    file.read(at, header.array(), FRAME_HEADER_BYTES);
    int length = header.getInt();
    int checksum = header.getInt();
    if (length > 0 && at + FRAME_HEADER_BYTES + length <= bytes) {
      byte[] entries = new byte[length];
      file.read(at + FRAME_HEADER_BYTES, entries, length);
      if (AppendFile.checksum(entries, 0, length) == checksum) {
        return entries;
      }
    }
    throw DiskErrors.damaged(file.path(), "the frame at byte " + at + " changed");
  }

  private static long chain(long digest, int checksum) {
    return Hashes.mix(digest + checksum + 1);
  }
}
