package nearjoin.client.ingest.files;

import java.util.List;
import org.apache.commons.csv.CSVFormat;

/**
 * What a user can say about CSV files.
 *
 * @param delimiters those that a file may have
 * @param columns the names of the columns, if files have no header
 * @param headerLine the line on which the header begins, or 0 if the user has not said
 * @param headerRows how many rows the header takes. The first names the columns
 * @param escapes whether files write {@code \n} for a line break, as databases do
 * @param allRows whether rows that look like totals, another header or a whole table are records
 * @param marked whether the text is the copy of a sheet, whose cells may bear marks
 */
public record CsvOptions(
    List<Character> delimiters,
    List<String> columns,
    int headerLine,
    int headerRows,
    Quotes quotes,
    boolean escapes,
    boolean allRows,
    boolean marked) {
  public static final CsvOptions DEFAULT =
      new CsvOptions(List.of(',', ';', '\t', '|'), List.of(), 0, 1, Quotes.CHECKED, false, false);

  public static final CsvOptions ALL_ROWS =
      new CsvOptions(DEFAULT.delimiters, List.of(), 0, 1, Quotes.CHECKED, false, true);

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

  public CsvOptions(
      List<Character> delimiters,
      List<String> columns,
      int headerLine,
      int headerRows,
      Quotes quotes,
      boolean escapes,
      boolean allRows) {
    this(delimiters, columns, headerLine, headerRows, quotes, escapes, allRows, false);
  }

  /** Whether the user has said something that holds only for CSV. */
  public boolean areGiven() {
    return !equals(
        new CsvOptions(DEFAULT.delimiters, List.of(), 0, 1, DEFAULT.quotes, false, allRows));
  }

  /** Databases that escape tabs quote nothing, unless they are told to. */
  public CSVFormat format(char delimiter) {
    boolean quoted =
        quotes != Quotes.NONE && !(escapes && delimiter == '\t' && quotes == Quotes.CHECKED);
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .setQuote(quoted ? Character.valueOf('"') : null)
        .setEscape(escapes ? Character.valueOf('\\') : null)
        .get();
  }
}
