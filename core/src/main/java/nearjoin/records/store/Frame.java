package nearjoin.records.store;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import nearjoin.common.codec.ByteReader;

/**
 * The unit in which a log is written, checked and repaired. Integers are big-endian.
 *
 * <pre>
 * length of the whole frame (4)   link (4)   kind (1)   body   CRC-32C of all before it (4)
 * </pre>
 *
 * The link is the checksum of the frame before, or 0. It keeps a frame that is intact, but left
 * over from another history, from passing as the next one.
 */
record Frame(byte[] bytes) {
  /** The body names the format and the office. Every log starts with one. */
  static final byte OPENING = 'O';

  /** The body is sample text, against which the blocks up to the next dictionary are compressed. */
  static final byte DICTIONARY = 'D';

  /** The body is a {@link Block}. */
  static final byte BLOCK = 'B';

  /** The body is the number (8) that tells this store from any other; see {@link Ancestry}. */
  static final byte LINEAGE = 'L';

  /** The body is a {@link Branch}. It comes before the block with that branch's first write. */
  static final byte BRANCH = 'R';

  /** The body is some {@link Touches}. Only from cluster version 4 on. */
  static final byte TOUCHES = 'T';

  /** The body is a {@link HighWaterMark}, which has a file to itself. */
  static final byte MARK = 'M';

  /** The body is a {@link WitnessedMark}, which is no part of a log. */
  static final byte WITNESSED = 'W';

  /** This and the next are only in a backup; see {@link Attachment}. */
  static final byte SOURCES = 'A';

  static final byte LOSSES = 'X';

  static final int MIN_BYTES = 13;
  static final int MAX_BYTES = 1 << 20;
  private static final int KIND_OFFSET = 8;

  static Frame of(int link, byte kind, byte[] body) {
    ByteBuffer frame = ByteBuffer.allocate(MIN_BYTES + body.length);
    frame.putInt(frame.capacity()).putInt(link).put(kind).put(body);
    return new Frame(frame.putInt(computeChecksum(frame.array())).array());
  }

  static Frame read(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < MIN_BYTES || length > MAX_BYTES) {
      throw ByteReader.malformed("a frame of " + length + " bytes");
    }
    byte[] bytes = ByteBuffer.allocate(length).putInt(length).array();
    in.readFully(bytes, Integer.BYTES, length - Integer.BYTES);
    return new Frame(bytes);
  }

  /** Writes the frames in one piece. */
  static void writeAll(List<Frame> frames, FileChannel channel, long offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(frames.stream().mapToInt(Frame::length).sum());
    frames.forEach(frame -> buffer.put(frame.bytes));
    buffer.flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
  }

  void write(FileChannel channel, long offset) throws IOException {
    writeAll(List.of(this), channel, offset);
  }

  int length() {
    return bytes.length;
  }

  int link() {
    return ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
  }

  byte kind() {
    return bytes[KIND_OFFSET];
  }

  byte[] body() {
    return Arrays.copyOfRange(bytes, KIND_OFFSET + 1, bytes.length - Integer.BYTES);
  }

  ByteReader reader() {
    return new ByteReader(body());
  }

  int checksum() {
    return ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES);
  }

  boolean isIntact() {
    return checksum() == computeChecksum(bytes);
  }

  private static int computeChecksum(byte[] frame) {
    CRC32C checksum = new CRC32C();
    checksum.update(frame, 0, frame.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
