package nearjoin.net.transport;

import java.io.DataInput;
import java.io.IOException;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;

/**
 * What one TLS record carries. In version 1:
 *
 * <pre>
 * length (2 bytes, big-endian) | kind (1 byte) | call | [route (1 byte)] | size | chunk
 * </pre>
 *
 * The call and the size are LEB128, and only a request has a route. Call 2, asking route 7 with the
 * bytes "hi", is {@code 00 06 00 02 07 02 68 69}.
 *
 * @param call even if the end that dialled began the call, odd if the other did
 * @param size a message's whole size in its first frame; in a grant, the size sendable so far
 */
record Frame(Kind kind, long call, int route, int size, byte[] chunk) {
  /** The JDK puts at most 16,367 bytes in a record. This leaves room for the longest header. */
  static final int CHUNK_BYTES = 16_346;

  /** What TLS adds to each. */
  static final int TLS_RECORD_BYTES = 38;

  private static final int MAX_LENGTH = CHUNK_BYTES + 16;
  private static final Kind[] KINDS = Kind.values();

  /** A kind's code is its place here, so new kinds go last. */
  enum Kind {
    REQUEST,
    ANSWER,
    /** In place of an answer: an error's code and message. */
    FAILURE,
    /** A chunk of a message that is too large for its first frame. */
    MORE,
    GRANT,
    /** The caller has given up. */
    CANCEL,
    PROBE,
    ALIVE
  }

  static Frame signal(Kind kind, long call, int size) {
    return new Frame(kind, call, 0, size, new byte[0]);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    ByteWriter out = new ByteWriter().fixed(0, 2).oneByte(kind.ordinal()).number(call);
    if (kind == Kind.REQUEST) {
      out.oneByte(route);
    }
    byte[] bytes = out.number(size).raw(chunk).toBytes();
    bytes[0] = (byte) ((bytes.length - 2) >>> 8);
    bytes[1] = (byte) (bytes.length - 2);
    return bytes;
  }

  static Frame read(DataInput stream) throws IOException {
    int length = stream.readUnsignedShort();
    if (length > MAX_LENGTH) {
      throw ByteReader.malformed("a frame of " + length + " bytes");
    }
    byte[] bytes = new byte[length];
    stream.readFully(bytes);
    ByteReader in = new ByteReader(bytes);
    Kind kind = KINDS[in.below(KINDS.length)];
    long call = in.number();
    int route = kind == Kind.REQUEST ? in.oneByte() : 0;
    int size = in.below(Transport.MAX_MESSAGE_BYTES + 1);
    return new Frame(kind, call, route, size, in.raw(in.remaining()));
  }
}
