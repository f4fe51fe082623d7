package nearjoin.client.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file that are not empty, as cells without the spaces around them. */
final class CsvRows implements Closeable {
  private final TextFile file;
  private final CSVParser parser;
  private final Iterator<CSVRecord> rows;
  private long line;

  CsvRows(TextFile file, char delimiter) throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get();
    this.file = file;
    this.parser = format.parse(file);
    this.rows = parser.iterator();
  }

  /** Null at the end. */
  @Nullable List<String> next() throws IOException {
    while (true) {
      line = parser.getCurrentLineNumber() + 1;
      file.beginEntry();
      if (!hasRow()) {
        return null;
      }
      List<String> cells = rows.next().stream().map(String::strip).toList();
      if (!cells.stream().allMatch(String::isEmpty)) {
        return cells;
      }
    }
  }

  /** Returns a row of this file, unless some of its bytes could not be decoded. */
  List<String> requireValid(List<String> cells) {
    cells.forEach(file::requireValid);
    return cells;
  }

  /** Where the row last asked for starts. */
  long line() {
    return line;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private boolean hasRow() throws IOException {
    try {
      return rows.hasNext();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "A quoted cell has no closing quote, or text follows it. Inside quotes, write \"\" for \".");
      }
      throw e;
    }
  }
}
