package nearjoin.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * An id as results hold and send it: its UTF-8, except that a UUID in one letter case is a marker
 * and its 16 bytes. No UTF-8 starts with a marker.
 */
public final class StoredIds {
  private static final byte LOWER_CASE = (byte) 0xff;
  private static final byte UPPER_CASE = (byte) 0xfe;
  private static final byte[] LOWER_DIGITS = "0123456789abcdef".getBytes(UTF_8);
  private static final byte[] UPPER_DIGITS = "0123456789ABCDEF".getBytes(UTF_8);

  public static final int UUID_CHARACTERS = 36;
  static final int PACKED_BYTES = 17;

  /** Where each byte of a UUID stands in its text. */
  private static final int[] PLACES = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

  private static final int[] HYPHENS = {8, 13, 18, 23};

  private StoredIds() {}

  public static byte[] of(String id) {
    return pack(id.getBytes(UTF_8));
  }

  public static byte[] pack(byte[] text) {
    if (text.length != UUID_CHARACTERS) {
      return text;
    }
    byte[] packed = new byte[PACKED_BYTES];
    for (int at = 0; at < PLACES.length; at++) {
      packed[at + 1] = (byte) (digit(text[PLACES[at]]) << 4 | digit(text[PLACES[at] + 1]));
    }
    for (byte marker : new byte[] {LOWER_CASE, UPPER_CASE}) {
      packed[0] = marker;
      if (Arrays.equals(utf8(packed), text)) {
        return packed;
      }
    }
    return text;
  }

  public static boolean isUuid(byte[] stored) {
    return stored.length == PACKED_BYTES && (stored[0] == LOWER_CASE || stored[0] == UPPER_CASE);
  }

  public static String text(byte[] stored) {
    return new String(utf8(stored), UTF_8);
  }

  public static byte[] utf8(byte[] stored) {
    if (!isUuid(stored)) {
      return stored;
    }
    byte[] digits = stored[0] == LOWER_CASE ? LOWER_DIGITS : UPPER_DIGITS;
    byte[] text = new byte[UUID_CHARACTERS];
    for (int at = 0; at < PLACES.length; at++) {
      text[PLACES[at]] = digits[stored[at + 1] >> 4 & 0xf];
      text[PLACES[at] + 1] = digits[stored[at + 1] & 0xf];
    }
    for (int hyphen : HYPHENS) {
      text[hyphen] = '-';
    }
    return text;
  }

  /** Anything for a character that is no hexadecimal digit. */
  private static int digit(byte character) {
    return (character & 0xf) + 9 * (character >> 6) & 0xf;
  }
}
