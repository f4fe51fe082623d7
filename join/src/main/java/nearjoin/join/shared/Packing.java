package nearjoin.join.shared;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.net.transport.Transport;

/** Compresses a message if it holds text. */
public final class Packing {
  /** A message's text stays below this, unless it is one record's tokens. */
  public static final int TEXT_LIMIT_BYTES = Transport.MAX_MESSAGE_BYTES / 4;

  /** Those can take 26 MiB: 9-grams with a tag, of characters that each fold to six. */
  private static final int UNPACKED_LIMIT_BYTES = 2 * TEXT_LIMIT_BYTES;

  private static final int ZSTD_LEVEL = 6;

  private Packing() {}

  public static byte[] pack(boolean isText, ByteWriter message) {
    byte[] bytes = message.toBytes();
    return isText
        ? new ByteWriter().number(bytes.length).raw(Zstd.compress(bytes, ZSTD_LEVEL)).toBytes()
        : bytes;
  }

  public static ByteReader unpack(boolean isText, byte[] message) {
    ByteReader in = new ByteReader(message);
    if (!isText) {
      return in;
    }
    int size = in.below(UNPACKED_LIMIT_BYTES);
    try {
      return new ByteReader(Zstd.decompress(in.raw(in.remaining()), size));
    } catch (ZstdException e) {
      throw ByteReader.malformed("text that does not decompress (" + e.getMessage() + ")");
    }
  }
}
