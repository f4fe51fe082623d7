package nearjoin.client.ingest.files;

import java.io.IOException;
import java.io.Reader;
import java.util.function.Consumer;

/**
 * Hands a parser no more than one line at a time. A parser that gives up has then taken nothing of
 * the next line, so a new one can go on from there.
 */
public final class LineFeed extends Reader {
  private final Reader text;
  private final Consumer<StringBuilder> editor;
  private final char[] ahead = new char[1 << 14];
  private int aheadFrom;
  private int aheadTo;
  private final StringBuilder line = new StringBuilder();
  private int handedOut;
  private long lines;

  LineFeed(Reader text) {
    this(text, _ -> {});
  }

  /** {@code editor} may change each line before it is handed out. */
  public LineFeed(Reader text, Consumer<StringBuilder> editor) {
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
    return line.toString();
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (handedOut == line.length() && !nextLine()) {
      return -1;
    }
    int count = Math.min(length, line.length() - handedOut);
    line.getChars(handedOut, handedOut + count, buffer, offset);
    handedOut += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private boolean nextLine() throws IOException {
    // Files that were joined end to end have a byte order mark at each seam.
    while (fill() && ahead[aheadFrom] == '\uFEFF') {
      aheadFrom++;
    }
    if (!fill()) {
      return false;
    }
    line.setLength(0);
    handedOut = 0;
    lines++;
    char last = 0;
    while (last != '\n' && last != '\r' && fill()) {
      int end = aheadFrom;
      do {
        last = ahead[end++];
      } while (last != '\n' && last != '\r' && end < aheadTo);
      line.append(ahead, aheadFrom, end - aheadFrom);
      aheadFrom = end;
    }
    if (last == '\r' && fill() && ahead[aheadFrom] == '\n') {
      line.append(ahead[aheadFrom++]);
    }
    editor.accept(line);
    return !line.isEmpty();
  }

  private boolean fill() throws IOException {
    if (aheadFrom == aheadTo) {
      aheadFrom = 0;
      aheadTo = Math.max(0, text.read(ahead));
    }
    return aheadFrom < aheadTo;
  }
}
