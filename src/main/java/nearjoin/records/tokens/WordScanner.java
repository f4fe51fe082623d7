package nearjoin.records.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The second and third rules: finds the words of folded text, and appends them to a UTF-8 buffer.
 *
 * <p>ASCII needs no folding beforehand, because it passes through a table that was filled by
 * folding it. Plain text therefore costs one pass and no allocation.
 */
final class WordScanner {
  private static final int ASCII = 128;

  /** For each ASCII character, its folded form if it is part of words, else 0. */
  private static final byte[] ASCII_IN_WORD = asciiTable();

  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  /** Receives a word's range in the buffer, and the range of the text that it came from. */
  interface Sink {
    void word(byte[] utf8, int start, int end, int textStart, int textEnd);
  }

  private byte[] utf8 = new byte[1024];
  private int length;

  /** Forgets the words so far. */
  void clear() {
    length = 0;
  }

  byte[] copyOfBuffer() {
    return Arrays.copyOf(utf8, length);
  }

  void scan(char[] text, int from, int to, Sink sink) {
    int needed = length + MAX_UTF8_BYTES_PER_CHAR * (to - from);
    if (needed > utf8.length) {
      utf8 = Arrays.copyOf(utf8, Math.max(needed, 2 * utf8.length));
    }
    int at = from;
    while (at < to) {
      int start = length;
      int end = appendWord(text, at, to);
      if (end > at) {
        sink.word(utf8, start, length, at, end);
      }
      // What ends a word cannot start one, and neither can half of a surrogate pair.
      at = end + 1;
    }
  }

  /** Appends the word that starts at {@code from}, if one does, and returns where it ends. */
  private int appendWord(char[] text, int from, int to) {
    int at = appendRun(text, from, to);
    while (at > from && at + 1 < to && text[at] != ' ' && joins(text, from, at, to)) {
      if (!isApostrophe(text[at])) {
        utf8[length++] = (byte) text[at];
      }
      at = appendRun(text, at + 1, to);
    }
    return at;
  }

  /** Appends a maximal run of letters, digits and marks, and returns where it ends. */
  private int appendRun(char[] text, int from, int to) {
    int at = appendAscii(text, from, to);
    while (at < to && text[at] >= ASCII) {
      int codePoint = Character.codePointAt(text, at, to);
      if (!isInWord(codePoint)) {
        break;
      }
      byte[] encoded = Character.toString(codePoint).getBytes(UTF_8);
      System.arraycopy(encoded, 0, utf8, length, encoded.length);
      length += encoded.length;
      at = appendAscii(text, at + Character.charCount(codePoint), to);
    }
    return at;
  }

  /** The hot loop. It makes no call, so that even C1 keeps its variables in registers. */
  private int appendAscii(char[] text, int from, int to) {
    byte[] table = ASCII_IN_WORD;
    byte[] out = utf8;
    int shift = length - from;
    int at = from;
    for (; at < to && text[at] < ASCII && table[text[at]] != 0; at++) {
      out[at + shift] = table[text[at]];
    }
    length = at + shift;
    return at;
  }

  /** Whether the character at {@code at}, which follows a run, joins that run to another. */
  private static boolean joins(char[] text, int from, int at, int to) {
    int before = Character.codePointBefore(text, at, from);
    int after = Character.codePointAt(text, at + 1, to);
    return switch (text[at]) {
      case '-', '/' -> isInWord(after) && (Character.isDigit(before) || Character.isDigit(after));
      case '.', ',', ':' -> Character.isDigit(before) && Character.isDigit(after);
      default -> isApostrophe(text[at]) && Character.isLetter(before) && Character.isLetter(after);
    };
  }

  private static boolean isApostrophe(char c) {
    return c == '\'' || c == '’';
  }

  private static boolean isInWord(int codePoint) {
    return Character.isLetterOrDigit(codePoint) || isMark(codePoint);
  }

  static boolean isMark(int codePoint) {
    int type = Character.getType(codePoint);
    return type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || type == Character.ENCLOSING_MARK;
  }

  private static byte[] asciiTable() {
    byte[] table = new byte[ASCII];
    for (int c = 0; c < table.length; c++) {
      table[c] = isInWord(c) ? (byte) Folding.fold(Character.toString(c)).charAt(0) : 0;
    }
    return table;
  }
}
