package nearjoin.client.ingest.csv;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.IdRule;

/**
 * A CSV file's header: the first row that, under one of the delimiters, names the id column. This
 * one rule settles the delimiter and passes over titles, with no guess from the data. Without an id
 * column, see {@link TableStart}.
 *
 * @param line 0 if the file has none, and the user gave the names
 */
public record CsvHeader(char delimiter, long line, List<String> names) {
  /** A spreadsheet's own way to name the delimiter. */
  static final Pattern SEP_LINE = Pattern.compile("(?i)\"?sep=([^\"\r\n])\"?[\r\n]");

  private static final int MAX_TITLE_ROWS = 30;
  private static final int NAMES_SHOWN = 8;

  /** Empty if the file has no rows. */
  public static Optional<CsvHeader> find(EncodedFile file, FileOptions options) throws IOException {
    Matcher stated = SEP_LINE.matcher(file.head(8));
    List<Character> delimiters =
        stated.lookingAt() ? List.of(stated.group(1).charAt(0)) : options.csv().delimiters();
    if (options.csv().delimiters().size() == 1 && !delimiters.equals(options.csv().delimiters())) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "Line 1 names another delimiter than --delimiter does.");
    }
    int firstLine = Math.max(options.csv().headerLine(), stated.lookingAt() ? 2 : 1);
    List<CsvHeader> rows = new ArrayList<>();
    List<NearjoinException> refusals = new ArrayList<>();
    for (char delimiter : delimiters) {
      try (CsvRows top = new CsvRows(file.open(), delimiter, options.csv())) {
        readTop(top, delimiter, firstLine, rows).ifPresent(refusals::add);
      }
    }
    if (rows.isEmpty()
        && refusals.isEmpty()
        && (options.csv().headerLine() == 0 || file.isBlank())) {
      return Optional.empty();
    }
    int line = options.csv().headerLine();
    if (line > 0 && refusals.isEmpty() && rows.stream().noneMatch(row -> row.line == line)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT, "No row begins on line " + line + ", which --header-line names.");
    }
    Optional<CsvHeader> header = choose(rows, options);
    if (header.isPresent()) {
      if (!options.csv().allRows()) {
        SecondHeader.refuse(header.get(), rows, options);
      }
      return header;
    }
    throw refusals.size() == delimiters.size() ? refusals.getFirst() : notFound(rows, options);
  }

  /** Adds the rows that could be the header. Under a wrong delimiter, quoted cells are refused. */
  private static Optional<NearjoinException> readTop(
      CsvRows top, char delimiter, int firstLine, List<CsvHeader> rows) throws IOException {
    try {
      for (int count = 0; count <= MAX_TITLE_ROWS; ) {
        CsvRows.Row row = top.next();
        if (row == null) {
          break;
        } else if (row.line() >= firstLine) {
          rows.add(new CsvHeader(delimiter, row.line(), top.requireValid(row)));
          count++;
        }
      }
      return Optional.empty();
    } catch (NearjoinException e) {
      return Optional.of(
          new NearjoinException(e.code(), "Line " + top.line() + ": " + e.getMessage()));
    }
  }

  private static Optional<CsvHeader> choose(List<CsvHeader> rows, FileOptions options) {
    List<String> given = options.csv().columns();
    int line = options.csv().headerLine();
    if (!given.isEmpty()) {
      return new TableStart(rows, line).ofColumns(given);
    }
    IdRule id = options.rows().id();
    if (id.numbersRows()) {
      return new TableStart(rows, line).ofNumberedRows();
    }
    List<CsvHeader> naming =
        rows.stream()
            .filter(row -> (line == 0 || row.line == line) && id.keyAmong(row.names).isPresent())
            .sorted(comparingLong(CsvHeader::line))
            .toList();
    return naming.isEmpty()
        ? Optional.empty()
        : Optional.of(unambiguousFirst(naming).belowTitlesOnly(rows, id));
  }

  /** Otherwise a row of data, say from Idaho, could pass for the header. */
  private CsvHeader belowTitlesOnly(List<CsvHeader> rows, IdRule id) {
    for (CsvHeader row : rows) {
      if (row.delimiter == delimiter && row.line < line && mayBeOfTheTable(row, rows, id)) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            """
            Line %d names the id column, but line %d may be the header or a record. If the table \
            begins on line %1$d, add --header-line %1$d. If not, name the id column with --id-column, \
            or where there is no header, all columns with --columns."""
                .formatted(line, row.line));
      }
    }
    return this;
  }

  /** A spreadsheet fills a title up to the table's width, so the width alone shows nothing. */
  private boolean mayBeOfTheTable(CsvHeader above, List<CsvHeader> rows, IdRule id) {
    if (above.filled() >= Math.max(2, filled())) {
      return true;
    } else if (!fits(above.names)
        || (above.filled() <= 1 && names.stream().noneMatch(Decoration::isNumber))) {
      return false;
    }
    int key =
        IntStream.range(0, names.size())
            .filter(at -> id.names(names.get(at)))
            .findFirst()
            .orElse(0);
    List<String> ids =
        Likeness.filledCells(
            rowsBelow(rows).stream()
                .map(CsvHeader::names)
                .filter(this::fits)
                .map(this::fitted)
                .toList(),
            key);
    boolean isTitle =
        hasBlankLineSince(above, rows)
            || (above.filled() <= 1 && Likeness.nearlyAll(ids, Decoration::hasDigit));
    return !isTitle || Likeness.isLetteredLike(names.get(key), ids);
  }

  private boolean hasBlankLineSince(CsvHeader above, List<CsvHeader> rows) {
    long filledLines =
        rows.stream()
            .filter(row -> row.delimiter == delimiter && row.line >= above.line && row.line < line)
            .mapToLong(row -> String.join("", row.names).lines().count())
            .sum();
    return filledLines < line - above.line;
  }

  List<CsvHeader> rowsBelow(List<CsvHeader> rows) {
    return rows.stream().filter(row -> row.delimiter == delimiter && row.line > line).toList();
  }

  boolean fits(List<String> cells) {
    return fitted(cells).size() == names.size();
  }

  /** The cells at the header's width, if only delimiters at the end of either line differ. */
  List<String> fitted(List<String> cells) {
    int common = Math.min(cells.size(), names.size());
    List<String> longer = cells.size() > common ? cells : names;
    if (longer.size() == common || filled(longer.subList(common, longer.size())) > 0) {
      return cells;
    }
    return IntStream.range(0, names.size())
        .mapToObj(at -> at < common ? cells.get(at) : "")
        .toList();
  }

  boolean isRepeatedBy(List<String> cells) {
    return IntStream.range(0, names.size())
        .allMatch(at -> names.get(at).equalsIgnoreCase(cells.get(at)));
  }

  long filled() {
    return filled(names);
  }

  static long filled(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isEmpty()).count();
  }

  private static CsvHeader unambiguousFirst(List<CsvHeader> naming) {
    CsvHeader first = naming.getFirst();
    if (naming.stream().anyMatch(row -> row.line == first.line && !row.names.equals(first.names))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The header on line %d names the id column under two delimiters. Choose with --delimiter."
              .formatted(first.line));
    }
    for (CsvHeader row : naming) {
      if (first.filled() == 1 && row.filled() > 1) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "Line %d is only the id column's name, and may be a title above line %d. If so, add --header-line %2$d."
                .formatted(first.line, row.line));
      }
    }
    return first;
  }

  private static NearjoinException notFound(List<CsvHeader> rows, FileOptions options) {
    int line = options.csv().headerLine();
    boolean named = rows.stream().anyMatch(row -> row.line == line);
    CsvHeader widest =
        rows.stream()
            .filter(row -> !named || row.line == line)
            .max(comparingInt(row -> row.names.size()))
            .orElseThrow();
    int given = options.csv().columns().size();
    if (given > 0) {
      return new NearjoinException(
          ErrorCode.BAD_INPUT,
          "--columns names %d columns, but line %d has %d."
              .formatted(given, widest.line, widest.names.size()));
    }
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        No header names a column %s. Name the id column with --id-column%s. Line %d has %s%s. \
        A file without a header needs --columns, a key of several columns --key, and no key --row-numbers."""
            .formatted(
                options.rows().id().wanted(),
                widest.names.size() == 1 ? ", or the delimiter with --delimiter" : "",
                widest.line,
                widest.names.stream()
                    .limit(NAMES_SHOWN)
                    .map("'%.40s'"::formatted)
                    .collect(joining(", ")),
                widest.names.size() > NAMES_SHOWN ? " and more" : ""));
  }
}
