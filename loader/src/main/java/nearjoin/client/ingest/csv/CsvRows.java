package nearjoin.client.ingest.csv;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.LineFeed;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file that are not empty. It goes on after a row with bad quotes. */
final class CsvRows implements Closeable {
  /**
   * A row and where it starts.
   *
   * @param cells without the padding around them; none if there is a fault
   */
  record Row(long line, List<String> cells, @Nullable NearjoinException fault, MarkedCells marks) {
    Row(long line, NearjoinException fault) {
      this(line, List.of(), fault, MarkedCells.NONE);
    }
  }

  private static final String CUT_SHORT =
      """
      The file ends in zero bytes within this row, as a copy that broke off does. \
      If the row is whole, end it with a line break.""";

  private final TextFile file;
  private final LineFeed feed;
  private final CSVFormat format;
  private final StrayQuotes strayQuotes;
  private final boolean marked;
  private CSVParser parser;
  private Iterator<CSVRecord> rows;
  private long linesBeforeParser;
  private long line;
  private boolean hasBackslash;
  private List<String> asWritten = List.of();

  /** A look at each line spares one at each cell. */
  private volatile boolean allLinesValid = true;

  CsvRows(TextFile file, char delimiter, CsvOptions options) throws IOException {
    this.file = file;
    marked = options.marked();
    format = options.format(delimiter);
    strayQuotes = new StrayQuotes(delimiter, options.quotes());
    Pattern escape = escapesAround(delimiter);
    feed =
        new LineFeed(
            file,
            text -> {
              strayQuotes.observe(text);
              boolean backslash = text.indexOf('\\') >= 0;
              String edited =
                  backslash && options.escapes() ? undoOtherEscapes(text, escape) : text;
              hasBackslash |= backslash;
              if (allLinesValid && !file.isSurelyValid(edited)) {
                allLinesValid = false;
              }
              return edited;
            });
    parser = format.parse(feed);
    rows = parser.iterator();
  }

  /** Null at the end. */
  @Nullable Row next() throws IOException {
    while (true) {
      line = linesBeforeParser + parser.getCurrentLineNumber() + 1;
      file.beginEntry();
      Row row = read();
      if (row == null || row.fault != null || hasText(row.cells)) {
        return row;
      }
    }
  }

  /** The cells of a row of this file, unless it has a fault or bytes that could not be decoded. */
  List<String> requireValid(Row row) {
    if (row.fault != null) {
      throw row.fault;
    }
    if (!allLinesValid) {
      row.cells.forEach(file::requireValid);
    }
    return row.cells;
  }

  /** The cells of the row last asked for, with any padding within their quotes. */
  List<String> asWritten() {
    return asWritten;
  }

  /** In the lines so far. */
  boolean hasBackslash() {
    return hasBackslash;
  }

  /** Where the row last asked for starts. */
  long line() {
    return line;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private @Nullable Row read() throws IOException {
    try {
      if (!rows.hasNext()) {
        return null;
      }
      List<String> cells = Arrays.asList(rows.next().values());
      boolean quoted = format.getQuoteCharacter() != null;
      return row(cells, quoted && feed.lines() > line ? strayQuotes.swallowed(cells, line) : null);
    } catch (UncheckedIOException e) {
      if (!(e.getCause() instanceof CSVException)) {
        throw e.getCause();
      }
      String text = feed.dropLine();
      linesBeforeParser = feed.lines();
      parser = format.parse(feed);
      rows = parser.iterator();
      List<String> cells = feed.lines() == line ? strayQuotes.readLoosely(text) : List.of();
      return row(cells, cells.isEmpty() ? StrayQuotes.malformed() : null);
    }
  }

  /** Finds any escape, and as the group {@code null}, a cell that is just {@code \N}. */
  private static Pattern escapesAround(char delimiter) {
    String edge = "[^\\x{%x}\r\n]".formatted((int) delimiter);
    return Pattern.compile("(?s)(?<null>(?<!" + edge + ")\\\\N(?!" + edge + "))|\\\\.");
  }

  /** The parser knows none of these, and takes {@code \\N} for a null too. */
  private String undoOtherEscapes(String line, Pattern escape) {
    return escape
        .matcher(line)
        .replaceAll(
            found ->
                switch (found.group()) {
                  case "\\v" -> "\u000b";
                  case "\\0" -> "\0";
                  case "\\Z" -> "\u001a";
                  case "\\'" -> "'";
                  case "\\\"" -> format.getQuoteCharacter() == null ? "\"" : "$0";
                  default -> found.group("null") == null ? "$0" : " ";
                });
  }

  private Row row(List<String> cells, @Nullable NearjoinException fault) {
    if (feed.breaksOffInZeros()) {
      return new Row(line, new NearjoinException(ErrorCode.BAD_INPUT, CUT_SHORT));
    }
    asWritten = cells;
    List<String> stripped = new ArrayList<>(cells.size());
    if (fault == null) {
      cells.forEach(cell -> stripped.add(TextFile.withoutPadding(cell)));
    }
    return new Row(
        line, stripped, fault, marked ? MarkedCells.takeFrom(stripped) : MarkedCells.NONE);
  }

  private static boolean hasText(List<String> cells) {
    for (String cell : cells) {
      if (!cell.isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
