package nearjoin.join.postings.verify;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Transport;

/** The parts of a message that several inquiries share. */
final class Packing {
  private static final int ZSTD_LEVEL = 6;

  private Packing() {}

  static byte[] pack(RecordQuery<?, ?> inquiry, ByteWriter message) {
    byte[] bytes = message.toBytes();
    return inquiry.isText()
        ? new ByteWriter().number(bytes.length).raw(Zstd.compress(bytes, ZSTD_LEVEL)).toBytes()
        : bytes;
  }

  static ByteReader unpack(RecordQuery<?, ?> inquiry, byte[] message) {
    ByteReader in = new ByteReader(message);
    if (!inquiry.isText()) {
      return in;
    }
    int size = in.below(Transport.MAX_MESSAGE_BYTES / 4);
    try {
      return new ByteReader(Zstd.decompress(in.raw(in.remaining()), size));
    } catch (ZstdException e) {
      throw ByteReader.malformed("text that does not decompress (" + e.getMessage() + ")");
    }
  }

  static void writeElements(char[] elements, ByteWriter out) {
    out.number(elements.length);
    for (char element : elements) {
      out.fixed(element, Character.BYTES);
    }
  }

  static char[] readElements(ByteReader in) {
    char[] elements = new char[in.below(Sums.MOST + 1)];
    for (int i = 0; i < elements.length; i++) {
      elements[i] = (char) in.fixed(Character.BYTES);
    }
    return elements;
  }
}
