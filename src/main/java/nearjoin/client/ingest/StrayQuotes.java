package nearjoin.client.ingest;

import java.util.ArrayList;
import java.util.List;
import nearjoin.client.ingest.CsvOptions.Quotes;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;

/** Rows from exporters that do not escape quotes. */
record StrayQuotes(char delimiter, Quotes quotes) {
  static NearjoinException malformed() {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        A quoted cell has no closing quote, or text follows it. Inside quotes, write "" for ". \
        If the exporter does not, add --quotes loose; if it never quotes a cell, --quotes none.""");
  }

  /**
   * Two inch or ditto marks make valid CSV of the rows between them. The sign is that each line, by
   * itself, is a row of the right width. A comma before a space is taken for prose.
   */
  @Nullable NearjoinException swallowed(List<String> cells, long line) {
    if (quotes == Quotes.STRICT || cells.size() < 2) {
      return null;
    }
    String separator = String.valueOf(delimiter);
    List<String> lines =
        String.join(separator, cells).lines().filter(text -> !text.isEmpty()).toList();
    for (String text : lines) {
      String bare = delimiter == ',' ? text.replace(", ", "") : text;
      if (bare.chars().filter(c -> c == delimiter).count() != cells.size() - 1) {
        return null;
      }
    }
    return lines.size() < 2
        ? null
        : new NearjoinException(
            ErrorCode.BAD_INPUT,
            """
            The quoted cell from line %d to line %d seems to hold whole rows. If its quotes are \
            just text, add --quotes none; if it is meant, --quotes strict."""
                .formatted(line, line + lines.size() - 1));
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
