package nearjoin.client.ingest;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import nearjoin.client.ingest.CsvRows.Row;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file: one for each row below the header, but for footers. */
final class CsvReader implements EntryReader<ValidRecord> {
  private static final int MAX_FOOTER_ROWS = 5;
  private static final Pattern ESCAPE = Pattern.compile("\\\\[nrt\\\\]");

  private final CsvHeader header;
  private final Columns columns;
  private final CsvRows rows;
  private final List<String> notes = new ArrayList<>();
  private final Deque<Row> records = new ArrayDeque<>();

  /** Rows that are footers if no record follows them. */
  private final Deque<Row> inDoubt = new ArrayDeque<>();

  private final List<Long> footers = new ArrayList<>();
  private final long firstTitleLine;
  private boolean hasTitle;
  private boolean watchesEscapes;
  private long count;

  CsvReader(EncodedFile file, CsvHeader header, FileOptions options) throws IOException {
    this.header = header;
    columns = new Columns(header.names(), options.rows());
    firstTitleLine = CsvHeader.SEP_LINE.matcher(file.head(8)).lookingAt() ? 2 : 1;
    watchesEscapes = header.delimiter() == '\t' && !options.csv().escapes();
    notes.addAll(columns.notes());
    columns.lacking().forEach(name -> notes.add("There is no column '" + name + "'."));
    rows = new CsvRows(file.open(), header.delimiter(), options.csv());
  }

  @Override
  public @Nullable Entry<ValidRecord> next() throws IOException {
    while (records.isEmpty()) {
      Row row = rows.next();
      if (row == null) {
        dropFooters();
        return null;
      }
      sort(row);
    }
    Row row = records.remove();
    long number = ++count;
    int chars = row.cells().size() + row.cells().stream().mapToInt(String::length).sum();
    return new Entry<>(row.line(), chars, () -> parse(row, number));
  }

  @Override
  public long line() {
    return rows.line();
  }

  @Override
  public List<String> notes() {
    List<String> all = new ArrayList<>(notes);
    if (hasTitle) {
      all.add("What stands above the header on line " + header.line() + " is not loaded.");
    }
    footers.forEach(
        line ->
            all.add(
                "Line " + line + " is a footer, such as a count or a total, and is not loaded."));
    return all;
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private void sort(Row row) {
    if (row.line() < Math.max(header.line(), firstTitleLine)) {
      hasTitle |= row.line() >= firstTitleLine;
    } else if (row.cells().equals(header.names())) {
      // Files that were joined end to end repeat the header, which is no record.
      dropFooters();
    } else if (Decoration.mayBeFooter(row.cells(), header.names().size(), columns.firstOfKey())) {
      inDoubt.add(row);
      if (inDoubt.size() > MAX_FOOTER_ROWS) {
        records.add(inDoubt.remove());
      }
    } else if (!Decoration.isRule(row.cells())) {
      records.addAll(inDoubt);
      inDoubt.clear();
      records.add(row);
      noteEscapes(row);
    }
  }

  private void dropFooters() {
    inDoubt.forEach(row -> footers.add(row.line()));
    inDoubt.clear();
  }

  private void noteEscapes(Row row) {
    if (watchesEscapes
        && row.cells().stream()
            .anyMatch(cell -> cell.indexOf('\\') >= 0 && ESCAPE.matcher(cell).find())) {
      watchesEscapes = false;
      notes.add(
          """
          Line %d has \\n, \\t, \\r or \\\\, which is read as it stands. If a database wrote the file, \
          and they are escapes for line breaks and the like, load it again with --escapes."""
              .formatted(row.line()));
    }
  }

  private ValidRecord parse(Row row, long number) {
    List<String> cells = rows.requireValid(row);
    if (cells.size() != header.names().size()) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The row has %d cells, but %s has %d. %s"
              .formatted(
                  cells.size(),
                  header.line() == 0 ? "--columns" : "the header on line " + header.line(),
                  header.names().size(),
                  cells.size() == 1
                      ? "If it is a footer or a remark, remove it."
                      : "A cell with a delimiter or a line break in it needs quotes."));
    }
    return columns.toRecord(columns.id(cells, number), cells);
  }
}
