package nearjoin.net.transport;

import java.util.Arrays;
import nearjoin.common.codec.ByteReader;
import nearjoin.common.codec.ByteWriter;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/** An error as a message: its code's name and its text. */
final class Failure {
  private static final int MAX_CHARS = 4000;

  private Failure() {}

  static byte[] encode(NearjoinException error) {
    String text = String.valueOf(error.getMessage());
    return new ByteWriter()
        .text(error.code().name())
        .text(text.substring(0, Math.min(text.length(), MAX_CHARS)))
        .toBytes();
  }

  /** A code that only a newer release knows reads as {@code INTERNAL}. */
  static NearjoinException decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    String name = in.text();
    ErrorCode code =
        Arrays.stream(ErrorCode.values())
            .filter(known -> known.name().equals(name))
            .findFirst()
            .orElse(ErrorCode.INTERNAL);
    return new NearjoinException(code, in.text());
  }

  static NearjoinException unreachable(String peer, String why) {
    return new NearjoinException(ErrorCode.UNREACHABLE, peer + " is unreachable: " + why + ".");
  }
}
