package nearjoin.records.tokens;

import static nearjoin.records.spelling.WordSpelling.isDigit;

import java.util.Arrays;
import nearjoin.records.spelling.Markup;
import nearjoin.records.spelling.WordSpelling;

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
  private static final int USUAL_WORDS = 512;
  private static final int LARGE_BYTES = 1 << 17;

  /** Some words, each with its start and end. */
  record Words(byte[] utf8, int[] edges) {}

  private final boolean canonical;
  private final boolean trimsTimes;
  private byte[] utf8 = new byte[USUAL_BYTES];
  private int length;

  /** Each word's start and end in the buffer. */
  private int[] ranges = new int[USUAL_WORDS];

  /** Its start and end in the text, if {@link #scan} found it. */
  private int[] places = new int[USUAL_WORDS];

  private int count;
  private boolean plain;

  WordScanner(MatchSettings settings) {
    canonical = settings.values() == Values.CANONICAL;
    trimsTimes = settings.revision() >= MatchSettings.TIMES_REVISION;
  }

  int count() {
    return count;
  }

  /** Forgets all words but the first few. */
  void keep(int first) {
    count = first;
    length = first == 0 ? 0 : length;
    if (first == 0 && utf8.length > LARGE_BYTES) {
      // One huge record must not keep its memory.
      utf8 = new byte[USUAL_BYTES];
      ranges = new int[USUAL_WORDS];
      places = new int[USUAL_WORDS];
    }
  }

  byte[] buffer() {
    return utf8;
  }

  int start(int word) {
    return ranges[2 * word];
  }

  int end(int word) {
    return ranges[2 * word + 1];
  }

  int textStart(int word) {
    return places[2 * word];
  }

  int textEnd(int word) {
    return places[2 * word + 1];
  }

  /** Adds the text's words. Returns whether it was ASCII, with no sign of markup. */
  boolean scan(char[] text, int from, int to) {
    reserve(MAX_UTF8_BYTES_PER_CHAR * (to - from), 0);
    plain = true;
    int end;
    for (int at = from; at < to; at = end + 1) {
      int start = length;
      end = appendAscii(text, at, to);
      if (end < to && text[end] != ' ') {
        end = finishWord(text, at, end, to, start);
      }
      if (end > at) {
        addWord(start, at, end);
      }
    }
    return plain;
  }

  /** Removes and returns the words from this one on. {@link #scan} must have found them. */
  Words takeFrom(int first) {
    int base = first < count ? start(first) : length;
    int[] edges = Arrays.copyOfRange(ranges, 2 * first, 2 * count);
    for (int edge = 0; edge < edges.length; edge++) {
      edges[edge] -= base;
    }
    Words taken = new Words(Arrays.copyOfRange(utf8, base, length), edges);
    length = base;
    count = first;
    return taken;
  }

  void addAll(Words more) {
    addAll(more.utf8, more.utf8.length, more.edges, more.edges.length);
  }

  /** {@code edges} has each word's start and end in the text, which is in capitals. */
  void addAll(byte[] text, int bytes, int[] edges, int edgeCount) {
    int base = append(text, bytes, edgeCount / 2);
    int[] target = ranges;
    for (int edge = 0, first = 2 * count; edge < edgeCount; edge++) {
      target[first + edge] = base + edges[edge];
    }
    count += edgeCount / 2;
  }

  /** For such a word that has a joining character. It may grow, so it moves to the buffer's end. */
  void respellJoined(int word) {
    int from = start(word);
    int to = end(word);
    reserve(to - from + 2, 0);
    byte[] text = utf8;
    int end = length;
    boolean joined = false;
    for (int at = from; at < to; at++) {
      if (!isApostrophe((char) text[at])) {
        joined |= ASCII_IN_WORD[text[at]] == 0;
        text[end++] = text[at];
      }
    }
    ranges[2 * word] = length;
    length = joined && mayRespell(length) ? respell(length, end) : end;
    ranges[2 * word + 1] = length;
  }

  private int respell(int start, int end) {
    int respelt = WordSpelling.respell(utf8, start, end);
    return trimsTimes ? WordSpelling.trimTimes(utf8, start, respelt) : respelt;
  }

  private boolean mayRespell(int start) {
    return canonical && isDigit(utf8[start]);
  }

  private int append(byte[] text, int bytes, int words) {
    reserve(bytes, words);
    System.arraycopy(text, 0, utf8, length, bytes);
    length += bytes;
    return length - bytes;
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
        at = appendBeyondAscii(text, at, to);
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
    if (joined && mayRespell(start)) {
      length = respell(start, length);
    }
    return at;
  }

  boolean joins(char before, char joiner, char after) {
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

  private void addWord(int start, int textStart, int textEnd) {
    reserve(0, 1);
    int slot = 2 * count++;
    ranges[slot] = start;
    ranges[slot + 1] = length;
    places[slot] = textStart;
    places[slot + 1] = textEnd;
  }

  private void reserve(int bytes, int words) {
    if (length + bytes > utf8.length) {
      utf8 = Arrays.copyOf(utf8, Math.max(length + bytes, 2 * utf8.length));
    }
    if (2 * (count + words) > ranges.length) {
      ranges = Arrays.copyOf(ranges, 3 * (count + words));
      places = Arrays.copyOf(places, ranges.length);
    }
  }

  /** The library's encoders allocate for each call. */
  private int appendBeyondAscii(char[] text, int from, int to) {
    byte[] out = utf8;
    int end = length;
    int at = from;
    for (; at < to && text[at] >= ASCII; at++) {
      int c = text[at];
      if (c < 0x800) {
        out[end++] = (byte) (0xC0 | c >> 6);
      } else {
        c = Character.codePointAt(text, at, to);
        if (Character.isBmpCodePoint(c)) {
          out[end++] = (byte) (0xE0 | c >> 12);
        } else {
          out[end++] = (byte) (0xF0 | c >> 18);
          out[end++] = (byte) (0x80 | (c >> 12 & 0x3F));
          at++;
        }
        out[end++] = (byte) (0x80 | (c >> 6 & 0x3F));
      }
      out[end++] = (byte) (0x80 | (c & 0x3F));
    }
    length = end;
    return at;
  }

  private static byte[] asciiTable() {
    byte[] table = new byte[ASCII];
    for (int c = 0; c < table.length; c++) {
      table[c] = Character.isLetterOrDigit(c) ? (byte) Character.toUpperCase(c) : 0;
    }
    return table;
  }
}
