package nearjoin.records.tokens;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches UTF-8 JSON eight bytes at a time. */
public final class JsonBytes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long ONES = 0x0101010101010101L;
  static final long TOP_BITS = ONES << 7;

  private JsonBytes() {}

  /** The place of the first such byte, or {@code to}. */
  public static int indexOf(byte wanted, byte[] text, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long found = below(eightAt(text, at) ^ ((wanted & 0xff) * ONES), 1);
      if (found != 0) {
        return Math.min(to, at + firstOf(found));
      }
    }
    return to;
  }

  /** The place of the first quote, backslash or control character, or at least the array's end. */
  static int stopOfString(byte[] json, int from) {
    for (int at = from; ; at += Long.BYTES) {
      long found = stopsOfString(eightAt(json, at));
      if (found != 0) {
        return at + firstOf(found);
      }
    }
  }

  /** It also stops beyond ASCII, and at any of {@code & < ] ^ _}. */
  static int stopOfPlainText(byte[] json, int from) {
    for (int at = from; ; at += Long.BYTES) {
      long eight = eightAt(json, at);
      long found =
          TOP_BITS
              & (eight
                  | ((eight ^ (2 * ONES)) - (' ' + 1) * ONES)
                  | ((eight ^ ('&' * ONES)) - ONES)
                  | ((eight ^ ('<' * ONES)) - ONES)
                  | ((eight ^ ('\\' * ONES)) - 4 * ONES));
      if (found != 0) {
        return at + firstOf(found);
      }
    }
  }

  /** {@link Long#numberOfTrailingZeros} is a call with five branches under the quick compiler. */
  static int lowestBit(long bits) {
    return Long.bitCount(~bits & (bits - 1));
  }

  static void putEight(byte[] text, int at, long eight) {
    LONGS.set(text, at, eight);
  }

  /** The first byte is the lowest. Those beyond the array are 0. */
  static long eightAt(byte[] text, int at) {
    return at <= text.length - Long.BYTES ? (long) LONGS.get(text, at) : lastBytes(text, at);
  }

  /** Not 0 if one of eight bytes is a quote, a backslash or a control character. */
  static long stopsOfString(long eight) {
    // Flipping one bit makes the quote the character after the last control.
    return below(eight ^ (2 * ONES), ' ' + 1) | below(eight ^ ('\\' * ONES), 1);
  }

  /** Which of the eight bytes was found first. */
  static int firstOf(long found) {
    return (int) ((((found & -found) >>> 7) * 0x0001020304050607L) >>> 56);
  }

  /** Sets the top bit of the first byte that is below the limit, and perhaps of later ones. */
  private static long below(long eight, int limit) {
    return (eight - limit * ONES) & ~eight & TOP_BITS;
  }

  private static long lastBytes(byte[] text, int from) {
    long eight = 0;
    for (int at = text.length - 1; at >= from; at--) {
      eight = eight << Byte.SIZE | (text[at] & 0xff);
    }
    return eight;
  }
}
