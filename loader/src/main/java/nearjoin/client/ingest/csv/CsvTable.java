package nearjoin.client.ingest.csv;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import nearjoin.client.ingest.files.CsvOptions;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.CellRules;
import nearjoin.records.rows.IdRule;
import nearjoin.records.rows.RowOptions;

/** A CSV file that holds no records, read with the same checks of its text, quotes and header. */
public final class CsvTable {
  private final EncodedFile file;
  private final FileOptions options;
  private final CsvHeader header;

  private CsvTable(EncodedFile file, FileOptions options, CsvHeader header) {
    this.file = file;
    this.options = options;
    this.header = header;
  }

  /** Empty if it has no rows. Throws if no header has all these columns. */
  public static Optional<CsvTable> of(EncodedFile file, List<String> columns) throws IOException {
    var rows = new RowOptions(new IdRule(List.of(columns), ""), List.of(), CellRules.NONE);
    var options = new FileOptions(rows, CsvOptions.ALL_ROWS, file.encoding(), false);
    return CsvHeader.find(file, options).map(it -> new CsvTable(file, options, it));
  }

  public CsvHeader header() {
    return header;
  }

  /**
   * Gives the rows below the header, each without padding, and with what lies within quotes. Any
   * refusal, the taker's too, begins with its line's number.
   */
  public void forEachRow(BiConsumer<List<String>, List<String>> taker) throws IOException {
    try (var rows = new CsvRows(file.open(), header.delimiter(), options.csv())) {
      try {
        for (CsvRows.Row row = rows.next(); row != null; row = rows.next()) {
          if (row.line() > header.line()) {
            taker.accept(header.fitted(rows.requireValid(row)), rows.asWritten());
          }
        }
      } catch (NearjoinException e) {
        throw new NearjoinException(e.code(), rows.line() + ": " + e.getMessage(), e);
      }
    }
  }
}
