package nearjoin.cli;

import java.nio.charset.Charset;
import java.util.List;
import nearjoin.client.ingest.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reads a folder of offices' files. */
final class FileOptionsMixin {
  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description = "The CSV column that holds the id. Repeat it where files differ. Default: id.")
  @Nullable List<String> idColumns;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of files without a byte order mark, such as windows-1252. Default: UTF-8.")
  Charset encoding = FileOptions.DEFAULT.encoding();

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "Between CSV cells. Default: comma, semicolon or tab, as in the header.")
  @Nullable Character delimiter;

  @Option(
      names = "--last-wins",
      description = "Keep the last record of an id that a file repeats, instead of refusing it.")
  boolean lastWins;

  FileOptions options() {
    if (delimiter != null && "\"\r\n".indexOf(delimiter) >= 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "A quote or a line break cannot be the delimiter.");
    }
    return new FileOptions(
        idColumns == null ? FileOptions.DEFAULT.idColumns() : idColumns,
        delimiter == null ? FileOptions.DEFAULT.delimiters() : List.of(delimiter),
        encoding,
        lastWins);
  }
}
