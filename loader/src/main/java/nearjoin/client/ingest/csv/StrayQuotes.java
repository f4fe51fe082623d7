package nearjoin.client.ingest.csv;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import nearjoin.client.ingest.files.CsvOptions.Quotes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Rows from exporters that do not escape quotes. */
final class StrayQuotes {
  private static final Pattern BARE_COMMA = Pattern.compile(",(?![ \r\n])");

  /** A quote that stands alone in its cell seems to open one that begins with the row's rest. */
  private static final Pattern AFTER_DITTO = Pattern.compile(" *[,\r\n]");

  private final char delimiter;
  private final Quotes quotes;
  private boolean inQuotes;
  private boolean spacesFollowCommas;

  StrayQuotes(char delimiter, Quotes quotes) {
    this.delimiter = delimiter;
    this.quotes = quotes;
  }

  static NearjoinException malformed() {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        A quoted cell has no closing quote, or text follows it. Inside quotes, write "" for ". \
        If the exporter writes \\", add --escapes; if a bare ", --quotes loose; if it never quotes a cell, --quotes none.""");
  }

  /** Learns from each line whether the file writes a space after the commas between its cells. */
  void observe(String line) {
    for (int from = 0; !spacesFollowCommas && from < line.length(); ) {
      int quote = line.indexOf('"', from);
      int to = quote < 0 ? line.length() : quote;
      spacesFollowCommas = !inQuotes && line.indexOf(", ", from, to) >= 0;
      inQuotes ^= quote >= 0;
      from = to + 1;
    }
  }

  /**
   * Two inch or ditto marks make valid CSV of the rows between them. The sign is that the first and
   * the last line, or most lines, would be rows if the quotes were text.
   */
  @Nullable NearjoinException swallowed(List<String> cells, long line) {
    List<String> broken = cells.stream().filter(StrayQuotes::hasLineBreak).toList();
    if (quotes == Quotes.STRICT || broken.isEmpty()) {
      return null;
    }
    List<String> lines =
        cells.stream()
            .map(cell -> hasLineBreak(cell) ? cell : "x")
            .collect(joining(String.valueOf(delimiter), "x", "x"))
            .lines()
            .toList();
    List<Boolean> whole =
        lines.stream().filter(it -> !it.isBlank()).map(it -> isRow(it, cells.size())).toList();
    long rows = whole.stream().filter(it -> it).count();
    boolean ends = whole.getFirst() && whole.getLast();
    boolean suspect =
        isProse(broken)
            ? ends && rows > 2 && cells.size() > 1
            : ends || (rows > 1 && 2 * rows > whole.size());
    if (!suspect) {
      return null;
    }
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        The quoted cell from line %d to line %d seems to hold whole rows. If its quotes are \
        just text, add --quotes none; if it is meant, --quotes strict."""
            .formatted(line, line + lines.size() - 1));
  }

  /** Any comma before a space may be a delimiter, or text that lacks its quotes. */
  private boolean isRow(String line, int width) {
    long all = line.chars().filter(c -> c == delimiter).count();
    long certain =
        delimiter == ',' ? line.replace(", ", "").chars().filter(c -> c == ',').count() : all;
    return certain < width && width <= all + 1;
  }

  /** As in an address of several lines: a space follows each comma, unlike those between cells. */
  private boolean isProse(List<String> cells) {
    return delimiter == ','
        && !spacesFollowCommas
        && cells.stream()
            .noneMatch(it -> BARE_COMMA.matcher(it).find() || AFTER_DITTO.matcher(it).lookingAt());
  }

  private static boolean hasLineBreak(String cell) {
    return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
  }

  /**
   * Takes a quote to close its cell only before a delimiter. Empty if that is not allowed or fails.
   */
  List<String> readLoosely(String line) {
    if (quotes != Quotes.LOOSE) {
      return List.of();
    }
    String text = line.replaceFirst("[\r\n]+$", "") + delimiter;
    List<String> cells = new ArrayList<>();
    for (int at = 0; at < text.length(); ) {
      int quote = text.charAt(at) == '"' ? 1 : 0;
      int end = text.indexOf("\"".repeat(quote) + delimiter, at + quote);
      if (end < 0) {
        return List.of();
      }
      cells.add(text.substring(at + quote, end));
      at = end + quote + 1;
    }
    return cells;
  }
}
