package nearjoin.server.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The tokeniser makes one word of {@code Smith's}, and one number of the end of {@code
 * REG.2019.4510}. This puts spaces between their parts. It reads the bytes of UTF-8 itself, since
 * decoding them for a pattern takes as long as tokenising.
 */
final class Parting {
  /** As JSON may have them. */
  private static final List<byte[]> APOSTROPHES =
      List.of(utf8("'"), utf8("’"), utf8("\\u0027"), utf8("\\u2019"));

  private static final byte CURLY_START = utf8("’")[0];
  private static final int MOST_DIGITS = 20;
  private static final int MOST_BYTES_OF_A_LETTER = 4;

  private Parting() {}

  /** Empty if there is nothing to part. */
  static Optional<byte[]> of(byte[] text) {
    byte[] parted = null;
    for (int at = nextMark(text, 0); at < text.length; at = nextMark(text, at + 1)) {
      int length = text[at] == '.' ? (isInAReference(text, at) ? 1 : 0) : apostropheAt(text, at);
      if (length > 0) {
        parted = parted == null ? text.clone() : parted;
        Arrays.fill(parted, at, at + length, (byte) ' ');
        if (text[at] == '\\') {
          // An escape stays one, since its backslash may itself be escaped.
          parted[at] = '\\';
          parted[at + 1] = 't';
        }
      }
    }
    return Optional.ofNullable(parted);
  }

  private static int nextMark(byte[] text, int from) {
    for (int at = from; at < text.length; at++) {
      byte next = text[at];
      if (next <= '\\' && (next == '.' || next == '\'' || next == '\\' || next == CURLY_START)) {
        return at;
      }
    }
    return text.length;
  }

  /** Its length, or 0. */
  private static int apostropheAt(byte[] text, int at) {
    for (byte[] mark : APOSTROPHES) {
      if (Arrays.equals(text, at, Math.min(text.length, at + mark.length), mark, 0, mark.length)) {
        return mark.length;
      }
    }
    return 0;
  }

  /**
   * A dot before a digit, where a letter or another dot shows that it is no decimal mark. So it is
   * in no number of JSON's own.
   */
  private static boolean isInAReference(byte[] text, int dot) {
    if (!isDigit(text, dot + 1)) {
      return false;
    }
    int end = dot + 1;
    while (isDigit(text, end)) {
      end++;
    }
    if (isDigit(text, end + 1) && text[end] == '.') {
      return true;
    }
    int start = dot;
    while (isDigit(text, start - 1) && dot - start < MOST_DIGITS) {
      start--;
    }
    boolean joined = start > 0 && SearchWords.isJoiner(text[start - 1]);
    return start < dot && endsInALetterOrDot(text, joined ? start - 1 : start);
  }

  private static boolean endsInALetterOrDot(byte[] text, int end) {
    int from = Math.max(0, end - MOST_BYTES_OF_A_LETTER);
    String last = new String(text, from, end - from, UTF_8);
    return last.endsWith(".")
        || (end > 0 && Character.isLetter(last.codePointBefore(last.length())));
  }

  private static boolean isDigit(byte[] text, int at) {
    return at >= 0 && at < text.length && text[at] >= '0' && text[at] <= '9';
  }

  private static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }
}
