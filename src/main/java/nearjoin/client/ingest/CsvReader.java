package nearjoin.client.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file: one for each row below the header. */
final class CsvReader implements EntryReader<ValidRecord> {
  private final CsvHeader header;
  private final Columns columns;
  private final CsvRows rows;
  private boolean hasTitle;
  private List<String> lastRow = List.of();

  CsvReader(Path file, CsvHeader header, FileOptions options) throws IOException {
    this.header = header;
    this.columns = new Columns(header.names(), header.idColumn(options.idColumns()));
    this.rows = new CsvRows(new TextFile(file, options.encoding()), header.delimiter());
  }

  @Override
  public @Nullable Entry<ValidRecord> next() throws IOException {
    for (List<String> cells = rows.next(); cells != null; cells = rows.next()) {
      if (rows.line() < header.line()) {
        hasTitle = true;
      } else if (!cells.equals(header.names())) {
        // Files that were joined end to end repeat the header, which is no record.
        List<String> row = cells;
        lastRow = row;
        int chars = row.size() + row.stream().mapToInt(String::length).sum();
        return new Entry<>(rows.line(), chars, () -> parse(row));
      }
    }
    return null;
  }

  @Override
  public long line() {
    return rows.line();
  }

  @Override
  public List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (hasTitle) {
      notes.add("What stands above the header on line " + header.line() + " is not loaded.");
    }
    if (!lastRow.isEmpty() && lastRow.getFirst().matches("(?i)(grand )?(total|sum)s?:?")) {
      notes.add("The last row looks like a total, but counts as a record.");
    }
    return notes;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private ValidRecord parse(List<String> cells) {
    rows.requireValid(cells);
    if (cells.size() != header.names().size()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          The row has %d cells, but the header on line %d has %d. \
          A cell with a delimiter or a line break in it needs quotes."""
              .formatted(cells.size(), header.line(), header.names().size()));
    }
    return columns.toRecord(columns.id(cells), cells);
  }
}
