package nearjoin.join.signatures.messages;

import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** The first byte of every message. */
public final class Versioned {
  private Versioned() {}

  public static ByteWriter writer(int version) {
    return new ByteWriter().oneByte(version);
  }

  /** For a message that has two versions in use. {@link #reader} then checks the older one. */
  static boolean is(byte[] message, int version) {
    return message.length > 0 && message[0] == version;
  }

  /** The version to read a message as, if all up to the newest are in use. */
  static int upTo(int newest, byte[] message) {
    return message.length == 0 ? newest : Math.clamp(message[0], 1, newest);
  }

  public static ByteReader reader(byte[] message, int version, Class<?> type) {
    ByteReader in = new ByteReader(message);
    int found = in.oneByte();
    if (found != version) {
      throw new NearjoinException(
          ErrorCode.UNSUPPORTED_VERSION,
          "This release reads version %d of the message %s; found %d."
              .formatted(version, type.getSimpleName(), found));
    }
    return in;
  }
}
