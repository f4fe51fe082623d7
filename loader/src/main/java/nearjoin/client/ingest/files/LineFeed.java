package nearjoin.client.ingest.files;

import java.io.IOException;
import java.io.Reader;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Hands a parser no more than one line at a time. A parser that gives up has then taken nothing of
 * the next line, so a new one can go on from there.
 */
public final class LineFeed extends Reader {
  private final Reader text;
  private final UnaryOperator<String> editor;
  private final char[] buffer = new char[1 << 14];

  /** A string, since the JDK searches those many characters at a time. */
  private String ahead = "";

  private int aheadFrom;

  /** Each is sought again only once it has been passed, since a file may have none. */
  private int nextLineFeed;

  private int nextReturn;
  private String line = "";
  private int handedOut;
  private long lines;

  LineFeed(Reader text) {
    this(text, UnaryOperator.identity());
  }

  /** {@code editor} may change each line before it is handed out. */
  public LineFeed(Reader text, UnaryOperator<String> editor) {
    this.text = text;
    this.editor = editor;
  }

  /** How many lines have been begun. */
  public long lines() {
    return lines;
  }

  /** Whether the latest line is text and then zeros, with no line break or Ctrl-Z to end it. */
  public boolean breaksOffInZeros() {
    int end = line.length();
    while (end > 0 && line.charAt(end - 1) == '\0') {
      end--;
    }
    return end > 0 && end < line.length() && line.charAt(end - 1) != '\u001a';
  }

  /** Returns the whole of the latest line, and hands out no more of it. */
  public String dropLine() {
    handedOut = line.length();
    return line;
  }

  /** The next line without its line break, or null at the end. */
  @Nullable String readLine() throws IOException {
    return beginLine() ? restOfLine(false) : null;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (handedOut == line.length() && !nextLine()) {
      return -1;
    }
    int count = Math.min(length, line.length() - handedOut);
    line.getChars(handedOut, handedOut + count, target, offset);
    handedOut += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private boolean nextLine() throws IOException {
    if (!beginLine()) {
      return false;
    }
    line = editor.apply(restOfLine(true));
    handedOut = 0;
    return !line.isEmpty();
  }

  private boolean beginLine() throws IOException {
    // Files that were joined end to end have a byte order mark at each seam.
    while (fill() && ahead.charAt(aheadFrom) == '\uFEFF') {
      aheadFrom++;
    }
    if (!fill()) {
      return false;
    }
    lines++;
    return true;
  }

  private String restOfLine(boolean withBreak) throws IOException {
    String start = upToBreak();
    if (aheadFrom == ahead.length()) {
      StringBuilder whole = new StringBuilder(start);
      while (aheadFrom == ahead.length() && fill()) {
        whole.append(upToBreak());
      }
      start = whole.toString();
    }
    String lineBreak = skip('\r') ? (skip('\n') ? "\r\n" : "\r") : skip('\n') ? "\n" : "";
    return withBreak ? start + lineBreak : start;
  }

  private String upToBreak() {
    nextLineFeed = nextLineFeed < aheadFrom ? find('\n') : nextLineFeed;
    nextReturn = nextReturn < aheadFrom ? find('\r') : nextReturn;
    int from = aheadFrom;
    aheadFrom = Math.min(nextLineFeed, nextReturn);
    return ahead.substring(from, aheadFrom);
  }

  private int find(char wanted) {
    int found = ahead.indexOf(wanted, aheadFrom);
    return found < 0 ? ahead.length() : found;
  }

  private boolean skip(char expected) throws IOException {
    boolean found = fill() && ahead.charAt(aheadFrom) == expected;
    aheadFrom += found ? 1 : 0;
    return found;
  }

  private boolean fill() throws IOException {
    if (aheadFrom == ahead.length()) {
      ahead = new String(buffer, 0, Math.max(0, text.read(buffer)));
      aheadFrom = 0;
      nextLineFeed = -1;
      nextReturn = -1;
    }
    return aheadFrom < ahead.length();
  }
}
