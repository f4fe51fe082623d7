package nearjoin.cli.records;

import java.nio.charset.Charset;
import java.util.List;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a command reads a folder of offices' files. */
public final class FileOptionsMixin {
  @Mixin RowOptionsMixin rows;

  @Option(
      names = "--row-numbers",
      description = "For files without a key: the id is the row's number.")
  boolean rowNumbers;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ListItem.SEPARATOR,
      splitSynopsisLabel = ",",
      converter = ListItem.class,
      description = "For CSV without a header: the names of all columns, in order.")
  List<String> columns = List.of();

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
      description = "Between CSV cells. Default: comma, semicolon, tab or bar, as in the header.")
  @Nullable Character delimiter;

  @Option(
      names = "--quotes",
      paramLabel = "strict|loose|none",
      description =
          "strict: trust them. loose: inner ones need not be doubled. none: they are text.")
  CsvOptions.Quotes quotes = CsvOptions.DEFAULT.quotes();

  @Option(
      names = "--escapes",
      description = "In tab-separated files, \\n, \\t, \\\\ and \\N are a database's escapes.")
  boolean escapes;

  @Option(
      names = "--all-rows",
      description = "CSV rows that look like totals, or like another header, are records.")
  boolean allRows;

  @Option(
      names = "--last-wins",
      description = "Keep the last record of an id that a file repeats, instead of refusing it.")
  boolean lastWins;

  public FileOptions options() {
    if (delimiter != null && "\"\r\n".indexOf(delimiter) >= 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A quote or a line break cannot be the delimiter.");
    }
    List<Character> delimiters =
        delimiter == null ? CsvOptions.DEFAULT.delimiters() : List.of(delimiter);
    return new FileOptions(
        rows.options(rowNumbers),
        new CsvOptions(delimiters, columns, quotes, escapes, allRows),
        encoding,
        !noUtf8,
        lastWins);
  }
}
