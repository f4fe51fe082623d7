package nearjoin.records.tokens;

import java.util.Arrays;

/**
 * Finds the words of folded text, and gathers them in one UTF-8 buffer.
 *
 * <p>ASCII needs no folding beforehand, so most text costs one pass and no allocation. The caller
 * scans text as it is, and takes the words back if the scanner says that it was not that plain.
 */
final class WordScanner {
  private static final int ASCII = 128;

  /** For each ASCII character, its capital if it is part of words, else 0. */
  private static final byte[] ASCII_IN_WORD = asciiTable();

  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;
  private static final int USUAL_BYTES = 4096;
  private static final int LARGE_BYTES = 1 << 17;

  private final boolean canonical;
  private byte[] utf8 = new byte[USUAL_BYTES];
  private int length;

  /** Three numbers for each word: its end in the buffer, and its start and end in the text. */
  private int[] words = new int[USUAL_BYTES];

  private int count;
  private boolean plain;

  WordScanner(Values values) {
    canonical = values == Values.CANONICAL;
  }

  int count() {
    return count;
  }

  /** Forgets all words but the first few. */
  void keep(int first) {
    count = first;
    length = start(first);
    if (first == 0 && utf8.length > LARGE_BYTES) {
      // One huge record must not keep its memory.
      utf8 = new byte[USUAL_BYTES];
      words = new int[USUAL_BYTES];
    }
  }

  byte[] copyOfBuffer() {
    return Arrays.copyOf(utf8, length);
  }

  int start(int word) {
    return word == 0 ? 0 : end(word - 1);
  }

  int end(int word) {
    return words[3 * word];
  }

  int textStart(int word) {
    return words[3 * word + 1];
  }

  int textEnd(int word) {
    return words[3 * word + 2];
  }

  /** Adds the text's words. Returns whether it was ASCII, with no sign of markup. */
  boolean scan(char[] text, int from, int to) {
    int needed = length + MAX_UTF8_BYTES_PER_CHAR * (to - from);
    if (needed > utf8.length) {
      utf8 = Arrays.copyOf(utf8, Math.max(needed, 2 * utf8.length));
    }
    plain = true;
    int end;
    for (int at = from; at < to; at = end + 1) {
      int start = length;
      end = appendAscii(text, at, to);
      if (end < to && text[end] != ' ') {
        end = finishWord(text, at, end, to, start);
      }
      if (end > at) {
        addWord(at, end);
      }
    }
    return plain;
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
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

  /** Goes on through other scripts and joining characters, and returns where the word ends. */
  private int finishWord(char[] text, int from, int reached, int to, int start) {
    boolean joined = false;
    int at = reached;
    while (at < to) {
      char c = text[at];
      if (c >= ASCII) {
        plain = false;
        int codePoint = Character.codePointAt(text, at, to);
        appendUtf8(codePoint);
        at += Character.charCount(codePoint);
      } else if (at > from && at + 1 < to && joins(text[at - 1], c, text[at + 1])) {
        if (!isApostrophe(c)) {
          utf8[length++] = (byte) c;
          joined = true;
        }
        at++;
      } else {
        plain &= !(canonical && Markup.mayStartAt(c));
        break;
      }
      at = appendAscii(text, at, to);
    }
    if (joined && canonical && isDigit(utf8[start])) {
      length = WordSpelling.respell(utf8, start, length);
    }
    return at;
  }

  private boolean joins(char before, char joiner, char after) {
    return switch (joiner) {
      case '-', '/' -> isInWord(after) && (isDigit(before) || isDigit(after));
      case '.', ',', ':' -> isDigit(before) && isDigit(after);
      default -> isApostrophe(joiner) && isInWord(after) && !isDigit(before) && !isDigit(after);
    };
  }

  private boolean isApostrophe(char c) {
    return c == '\'' || (c == '`' && canonical);
  }

  private static boolean isInWord(char c) {
    return c >= ASCII || ASCII_IN_WORD[c] != 0;
  }

  private void addWord(int textStart, int textEnd) {
    int slot = 3 * count++;
    if (slot + 3 > words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    words[slot] = length;
    words[slot + 1] = textStart;
    words[slot + 2] = textEnd;
  }

  /** The library's encoders allocate for each call. */
  private void appendUtf8(int codePoint) {
    int following = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    utf8[length++] = (byte) ((0xFF80 >> following) | (codePoint >> (6 * following)));
    while (following-- > 0) {
      utf8[length++] = (byte) (0x80 | ((codePoint >> (6 * following)) & 0x3F));
    }
  }

  private static byte[] asciiTable() {
    byte[] table = new byte[ASCII];
    for (int c = 0; c < table.length; c++) {
      table[c] = Character.isLetterOrDigit(c) ? (byte) Character.toUpperCase(c) : 0;
    }
    return table;
  }
}
