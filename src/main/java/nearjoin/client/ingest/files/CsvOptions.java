package nearjoin.client.ingest.files;

import java.util.List;
import org.apache.commons.csv.CSVFormat;

/**
 * What a user can say about CSV files.
 *
 * @param delimiters those that a file may have
 * @param columns the names of the columns, if files have no header
 * @param escapes whether tab-separated files write {@code \n} for a line break, as databases do
 * @param allRows whether rows that look like totals or like another header are records
 */
public record CsvOptions(
    List<Character> delimiters,
    List<String> columns,
    Quotes quotes,
    boolean escapes,
    boolean allRows) {
  public static final CsvOptions DEFAULT =
      new CsvOptions(List.of(',', ';', '\t', '|'), List.of(), Quotes.CHECKED, false, false);

  /** What a double quote means. */
  public enum Quotes {
    /** As in RFC 4180, but a quoted cell that seems to have swallowed rows is refused. */
    CHECKED,
    /** As in RFC 4180. */
    STRICT,
    /** A quote inside a quoted cell need not be doubled, if the row is on one line. */
    LOOSE,
    /** Quotes are text. */
    NONE
  }

  public boolean hasEscapes(char delimiter) {
    return escapes && delimiter == '\t';
  }

  public CSVFormat format(char delimiter) {
    CSVFormat.Builder format =
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true);
    if (hasEscapes(delimiter)) {
      return format.setQuote(null).setEscape('\\').get();
    }
    return (quotes == Quotes.NONE ? format.setQuote(null) : format).get();
  }
}
