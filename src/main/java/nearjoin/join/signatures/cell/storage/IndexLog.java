package nearjoin.join.signatures.cell.storage;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.codec.Hashes;
import nearjoin.common.disk.DiskErrors;
import nearjoin.common.disk.FileFormat;

/**
 * The changes to a store's index and flags, which opening replays. After the header, each frame is
 * its length (4), its CRC-32C (4) and whole entries. A digest chains the frames' checksums.
 */
final class IndexLog {
  private static final int FRAME_HEADER_BYTES = 8;
  private static final int FRAME_BYTES = 1 << 20;

  private final AppendFile file;
  private final ByteWriter pending = new ByteWriter();
  private long bytes = FileFormat.HEADER_BYTES;
  private long digest;

  IndexLog(AppendFile file) {
    this.file = file;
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
    pending.clear();
    advance(entries.length, checksum);
  }

  void replay(Checkpoint checkpoint, Consumer<ByteReader> applyEntry) {
    if (checkpoint.logBytes() > bytes) {
      file.check(checkpoint.logBytes());
    }
    while (bytes < checkpoint.logBytes()) {
      ByteReader entries = new ByteReader(readFrame(checkpoint.logBytes()));
      while (entries.remaining() > 0) {
        applyEntry.accept(entries);
      }
    }
    if (digest != checkpoint.logDigest()) {
      throw DiskErrors.damaged(file.path(), "it is not the one that the checkpoint names");
    }
  }

  long bytes() {
    return bytes;
  }

  long digest() {
    return digest;
  }

  void sync() {
    file.sync();
  }

  private byte[] readFrame(long end) {
    ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_BYTES);
    file.read(bytes, header.array(), FRAME_HEADER_BYTES);
    int length = header.getInt();
    int checksum = header.getInt();
    if (length > 0 && bytes + FRAME_HEADER_BYTES + length <= end) {
      byte[] entries = new byte[length];
      file.read(bytes + FRAME_HEADER_BYTES, entries, length);
      if (AppendFile.checksum(entries, 0, length) == checksum) {
        advance(length, checksum);
        return entries;
      }
    }
    throw DiskErrors.damaged(file.path(), "the frame at byte " + bytes + " changed");
  }

  private void advance(int length, int checksum) {
    bytes += FRAME_HEADER_BYTES + length;
    digest = Hashes.mix(digest + checksum + 1);
  }
}
