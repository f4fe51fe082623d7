package nearjoin.client.ingest.csv;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import nearjoin.client.ingest.csv.CsvRows.Row;
import nearjoin.client.ingest.csv.Decoration.Kind;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.Columns;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** The records of a CSV file: one for each row below the header, but for footers. */
public final class CsvReader implements EntryReader<ValidRecord> {
  private static final int MAX_FOOTER_ROWS = 5;
  private static final Pattern ESCAPE = Pattern.compile("\\\\[nrt\"\\\\]");
  private static final String IF_A_RECORD = " If it is a record, add --all-rows.";
  private static final String MAY_BE_TOTAL =
      "The row may be a total or a remark. If it is, remove it." + IF_A_RECORD;

  private record Sorted(Row row, Kind kind) {}

  private final CsvHeader header;
  private final Columns columns;
  private final Decoration decoration;
  private final ColumnProfile profile;
  private final CsvRows rows;
  private final List<String> notes = new ArrayList<>();

  /** Records, and rows that are refused. */
  private final Deque<Row> entries = new ArrayDeque<>();

  /** Rows whose meaning depends on whether a record follows them. */
  private final Deque<Sorted> inDoubt = new ArrayDeque<>();

  private final List<Long> footers = new ArrayList<>();
  private final List<List<String>> titles = new ArrayList<>();
  private final List<List<String>> headerRows = new ArrayList<>();
  private int headerRowsLeft;
  private @Nullable Row firstRecord;
  private final long firstTitleLine;
  private final boolean allRows;
  private @Nullable Row lastRecord;
  private boolean watchesEscapes;
  private long count;

  public CsvReader(EncodedFile file, CsvHeader header, FileOptions options) throws IOException {
    this.header = header;
    columns = new Columns(header.names(), options.rows());
    allRows = options.csv().allRows();
    decoration = new Decoration(header.names(), columns, allRows);
    profile = new ColumnProfile(header.names().size(), columns.key());
    firstTitleLine = CsvHeader.SEP_LINE.matcher(file.head(8)).lookingAt() ? 2 : 1;
    watchesEscapes = !options.csv().escapes();
    headerRowsLeft = options.csv().headerRows() - 1;
    notes.addAll(columns.notesOnHeader());
    rows = new CsvRows(file.open(), header.delimiter(), options.csv());
  }

  @Override
  public @Nullable Entry<ValidRecord> next() throws IOException {
    while (entries.isEmpty()) {
      Row row = rows.next();
      if (row != null) {
        sort(row);
      } else if (inDoubt.isEmpty()) {
        return null;
      } else {
        endTable();
      }
    }
    Row row = entries.remove();
    long number = ++count;
    int chars = 0;
    for (String cell : row.cells()) {
      chars += cell.length() + 1;
    }
    return new Entry<>(row.line(), chars, () -> parse(row, number));
  }

  @Override
  public long line() {
    return rows.line();
  }

  @Override
  public IdSource idSource() {
    return IdSource.NAMED_COLUMN;
  }

  @Override
  public List<String> lackingColumns() {
    return columns.lacking();
  }

  @Override
  public boolean hasHeader() {
    return true;
  }

  @Override
  public List<String> notes() {
    List<String> all = new ArrayList<>(notes);
    all.addAll(columns.notesOnKey());
    if (!titles.isEmpty()) {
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

  private void sort(Row written) {
    Row row =
        new Row(written.line(), header.fitted(written.cells()), written.fault(), written.marks());
    if (row.line() < firstTitleLine) {
      return;
    } else if (row.line() < header.line()) {
      titles.add(row.cells());
      return;
    } else if (row.line() == header.line()) {
      row.marks().doubts().values().forEach(reason -> refuse(row, reason));
      headerRows.add(row.cells());
      return;
    } else if (headerRowsLeft > 0 && !Decoration.isRule(row.cells())) {
      addToHeader(row);
      return;
    }
    Kind kind = kindOf(row);
    switch (kind) {
      case RULE -> {}
      case REPEATED_HEADER -> {
        refuseAnyTitleBefore(row);
        endTable();
      }
      case OTHER_HEADER ->
          refuse(
              row,
              "The row looks like a header with other columns. Load each table from its own file."
                  + IF_A_RECORD);
      case UNCLEAR -> refuse(row, MAY_BE_TOTAL);
      case FOOTER, UNCLEAR_IF_LAST -> {
        inDoubt.add(new Sorted(row, kind));
        if (inDoubt.size() > MAX_FOOTER_ROWS) {
          placeAmongRecords(inDoubt.remove());
        }
      }
      case RECORD -> {
        inDoubt.forEach(this::placeAmongRecords);
        inDoubt.clear();
        addRecord(row, written);
      }
    }
  }

  /** Files that were joined end to end repeat their titles and their header. */
  private Kind kindOf(Row row) {
    if (row.fault() != null) {
      return Kind.RECORD;
    } else if (headerRows.contains(row.cells())) {
      return Kind.REPEATED_HEADER;
    }
    boolean isTitle = !allRows && row.marks().doubts().isEmpty() && titles.contains(row.cells());
    Kind kind = isTitle ? Kind.RULE : decoration.of(row.cells());
    return kind == Kind.RECORD && !allRows && header.fits(row.cells())
        ? profile.of(row.cells(), followsBlankLine(row))
        : kind;
  }

  private boolean followsBlankLine(Row row) {
    return lastRecord != null
        && row.line() > lastRecord.line() + 1
        && row.line() > lastRecord.line() + String.join(" ", lastRecord.cells()).lines().count();
  }

  /** One option serves a whole folder, in which some file may lack the row. */
  private void addToHeader(Row row) {
    headerRowsLeft--;
    if (row.fault() != null) {
      entries.add(row);
    } else if (looksLikeARecord(row.cells())) {
      refuse(
          row, "--header-rows takes the row for part of the header, but it has a number or an id.");
    } else {
      headerRows.add(row.cells());
      notes.add("Line " + row.line() + " is part of the header, and is not loaded.");
    }
  }

  private boolean looksLikeARecord(List<String> cells) {
    boolean hasId =
        header.fits(cells) && columns.key().stream().map(cells::get).anyMatch(Decoration::hasDigit);
    boolean namesId =
        header.fits(cells)
            && columns.key().stream().map(cells::get).anyMatch(SecondHeader::namesAnId);
    return (hasId || (!namesId && SecondHeader.hasOwnNumber(cells, header.names())))
        && !SecondHeader.numbersTheColumns(cells);
  }

  /** A last delimiter is the exporter's only if every row has it. Otherwise a cell has split. */
  private void addRecord(Row row, Row written) {
    if (header.fits(row.cells())) {
      profile.add(row.cells());
      firstRecord = firstRecord == null ? written : firstRecord;
      if (written.cells().size() != firstRecord.cells().size()) {
        refuse(
            row,
            """
            The row has %d cells, but line %d has %d. Either all rows end in a delimiter, or none. \
            A cell with a delimiter in it needs quotes."""
                .formatted(written.cells().size(), firstRecord.line(), firstRecord.cells().size()));
        return;
      }
    }
    entries.add(row);
    lastRecord = row;
    noteEscapes(row);
  }

  private void placeAmongRecords(Sorted doubtful) {
    if (doubtful.kind == Kind.FOOTER) {
      refuse(doubtful.row, MAY_BE_TOTAL);
    } else {
      entries.add(doubtful.row);
    }
  }

  private void endTable() {
    for (Sorted last : inDoubt) {
      if (last.kind == Kind.FOOTER) {
        footers.add(last.row.line());
      } else {
        refuse(last.row, MAY_BE_TOTAL);
      }
    }
    inDoubt.clear();
    lastRecord = null;
  }

  /** A later file's title may differ from the first's, as by its date. */
  private void refuseAnyTitleBefore(Row repeatedHeader) {
    if (!allRows
        && lastRecord != null
        && !titles.isEmpty()
        && CsvHeader.filled(lastRecord.cells())
            <= titles.stream().mapToLong(CsvHeader::filled).max().orElseThrow()) {
      refuse(
          lastRecord,
          "The row may be a title of the header on line %d. If it is, remove it.%s"
              .formatted(repeatedHeader.line(), IF_A_RECORD));
    }
  }

  private void refuse(Row row, String reason) {
    entries.add(new Row(row.line(), new NearjoinException(ErrorCode.BAD_INPUT, reason)));
  }

  private void noteEscapes(Row row) {
    if (watchesEscapes
        && rows.hasBackslash()
        && row.cells().stream()
            .anyMatch(cell -> cell.indexOf('\\') >= 0 && ESCAPE.matcher(cell).find())) {
      watchesEscapes = false;
      notes.add(
          """
          Line %d has \\n, \\t, \\r, \\" or \\\\, which is read as it stands. If a database wrote the file, \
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
    List<?> values = row.marks().typed(cells, columns);
    return columns.toRecord(columns.id(values, number), values);
  }
}
