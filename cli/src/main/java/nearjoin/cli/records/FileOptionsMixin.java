package nearjoin.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How a command reads a folder of offices' files. */
public final class FileOptionsMixin {
  @Mixin RowOptionsMixin rows;

  @Option(
      names = "--row-numbers",
      description =
          "For files without a key: the id is the row's number. CSV and workbooks then need --header-line or --columns.")
  boolean rowNumbers;

  @Option(
      names = "--sheet",
      paramLabel = "NAME",
      description = "The one to read, of workbooks that have several.")
  @Nullable String sheet;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "For CSV without a header: the names of all columns, in order.")
  List<String> columns = List.of();

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "The line of a CSV file's header. What stands above it is not loaded.")
  @Nullable Integer headerLine;

  @Option(
      names = "--header-rows",
      paramLabel = "N",
      description = "How many rows the header takes, with its translation or units. Default: 1.")
  int headerRows = 1;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "Of files that are not UTF-8 and have no byte order mark, such as windows-1252.")
  Charset encoding = FileOptions.DEFAULT.encoding();

  @Option(names = "--no-utf8", description = "--encoding holds also for text that could be UTF-8.")
  boolean noUtf8;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      converter = Delimiter.class,
      description =
          "Between CSV cells. Default: comma, semicolon, tab (\\t) or bar, as in the header.")
  @Nullable Character delimiter;

  @Option(
      names = "--quotes",
      paramLabel = "strict|loose|none",
      description =
          "strict: trust them. loose: inner ones need not be doubled. none: they are text.")
  CsvOptions.Quotes quotes = CsvOptions.DEFAULT.quotes();

  @Option(
      names = "--escapes",
      description = "In CSV, \\n, \\t, \\\", \\\\ and \\N are a database's escapes.")
  boolean escapes;

  @Option(
      names = "--all-rows",
      description =
          "Rows that look like totals or a header, and objects like a table, are records.")
  boolean allRows;

  @Option(
      names = "--last-wins",
      description = "Keep the last record of an id that a file repeats, instead of refusing it.")
  boolean lastWins;

  @Option(
      names = "--optional-columns",
      description = "Let --exclude and the like name a column that none of these files has.")
  boolean optionalColumns;

  @Option(
      names = "--zero-padded",
      description =
          "Zero bytes at the end of a file are padding, and no sign that it is cut short.")
  boolean zeroPadded;

  /** A tab is hard to type in a shell. */
  static final class Delimiter implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      String one = text.matches("\\\\t|tab") ? "\t" : text;
      if (one.length() != 1) {
        throw new TypeConversionException("'" + text + "' is not one character, or \\t for a tab");
      }
      return one.charAt(0);
    }
  }

  public FileOptions options() {
    refuseIf(
        delimiter != null && (escapes ? "\"\r\n\\" : "\"\r\n").indexOf(delimiter) >= 0,
        "A quote, a line break or an escape cannot be the delimiter.");
    refuseIf(
        headerRows < 1 || (headerLine != null && headerLine < 1),
        "--header-line and --header-rows count from 1.");
    refuseIf(
        headerRows > 1 && headerLine == null && !columns.isEmpty(),
        "With --columns, --header-rows needs --header-line.");
    refuseIf(
        escapes && quotes == CsvOptions.Quotes.LOOSE,
        "--quotes loose is for quotes without an escape, so it cannot go with --escapes.");
    refuseIf(noUtf8 && encoding.equals(UTF_8), "--no-utf8 needs an --encoding other than UTF-8.");
    refuseIf(lastWins && rowNumbers, "--last-wins has no use where --row-numbers gives the ids.");
    List<Character> delimiters =
        delimiter == null ? CsvOptions.DEFAULT.delimiters() : List.of(delimiter);
    return new FileOptions(
        rows.options(rowNumbers),
        new CsvOptions(
            delimiters,
            columns,
            headerLine == null ? 0 : headerLine,
            headerRows,
            quotes,
            escapes,
            allRows),
        encoding,
        !noUtf8,
        lastWins,
        optionalColumns,
        sheet,
        zeroPadded);
  }

  private static void refuseIf(boolean wrong, String message) {
    if (wrong) {
      throw new NearjoinException(ErrorCode.BAD_INPUT, message);
    }
  }
}
