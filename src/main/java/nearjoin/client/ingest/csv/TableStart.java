package nearjoin.client.ingest.csv;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.client.ingest.rows.Columns;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Finds the delimiter and the header where no id column tells them: under {@code --columns} and
 * {@code --row-numbers}. Only the widths of the first rows are evidence, so a tie is refused.
 */
final class TableStart {
  /** The file's first rows, as each delimiter cuts them. */
  private final Map<Character, List<CsvHeader>> readings;

  private final boolean allRows;

  TableStart(List<CsvHeader> rows, boolean allRows) {
    this.allRows = allRows;
    readings =
        rows.stream().collect(groupingBy(CsvHeader::delimiter, TreeMap::new, Collectors.toList()));
  }

  /** Empty if no row has that many cells. */
  Optional<CsvHeader> ofColumns(List<String> given) {
    List<CsvHeader> fitting =
        readings.keySet().stream()
            .map(delimiter -> new CsvHeader(delimiter, 0, given))
            .filter(header -> rowsFitting(header) > 0)
            .sorted(comparingLong(header -> -rowsFitting(header)))
            .toList();
    if (given.size() > 1
        && fitting.size() > 1
        && rowsFitting(fitting.get(0)) == rowsFitting(fitting.get(1))) {
      throw twoDelimiters(fitting.get(0), fitting.get(1));
    }
    fitting.stream().findFirst().ifPresent(this::requireRecordFirst);
    return fitting.stream().findFirst();
  }

  /** The header is the first row with several cells, unless a later one could be the header too. */
  Optional<CsvHeader> ofNumberedRows() {
    List<CsvHeader> candidates =
        readings.values().stream()
            .flatMap(rows -> rows.stream().filter(this::hasSeveralColumns).limit(1))
            .sorted(comparingLong(CsvHeader::line).thenComparingLong(row -> -rowsFitting(row)))
            .toList();
    if (candidates.isEmpty()) {
      return readings.values().stream().map(List::getFirst).min(comparingLong(CsvHeader::line));
    }
    CsvHeader header = candidates.getFirst();
    for (CsvHeader rival : candidates.subList(1, candidates.size())) {
      if (isRival(rival, header)) {
        throw twoDelimiters(header, rival);
      }
    }
    requireSeveralColumns(header);
    requireOnlyTitlesAbove(header);
    requireNoTitle(header);
    requireRecordFirst(header);
    return Optional.of(header);
  }

  /** A data frame of one column has one name, after the empty one of its rows' numbers. */
  private boolean hasSeveralColumns(CsvHeader row) {
    List<CsvHeader> below = below(row);
    return row.filled() > 1
        || (row.names().size() == 2
            && !below.isEmpty()
            && below.stream().allMatch(it -> isIndexed(it, row)));
  }

  /** Data frames write each row's number in a first column without a name. */
  private static boolean isIndexed(CsvHeader row, CsvHeader header) {
    return header.names().getFirst().isEmpty() && Decoration.isFigure(row.names().getFirst());
  }

  private boolean isRival(CsvHeader other, CsvHeader header) {
    if (other.line() == header.line()) {
      return rowsFitting(other) == rowsFitting(header);
    }
    long fitting = rowsFitting(other) + 1;
    return !hasFigure(other)
        && (fitting > rowsFitting(header)
            || (fitting == rowsFitting(header) && other.filled() > header.filled()));
  }

  /** A spreadsheet pads a title with delimiters. A bare line may head a list such as of names. */
  private void requireSeveralColumns(CsvHeader header) {
    List<CsvHeader> rows = readings.getOrDefault(header.delimiter(), List.of());
    if (rows.getFirst().names().size() > 1) {
      return;
    }
    readings.forEach(
        (delimiter, whole) -> {
          if (whole.size() == rows.size()
              && whole.stream().allMatch(row -> row.names().size() == 1)) {
            throw new NearjoinException(
                ErrorCode.BAD_INPUT,
                """
                Line %d may be a title above line %d, or the header of a single column. If it is a title, \
                add --delimiter '%c'; if not, name a delimiter that the file lacks."""
                    .formatted(rows.getFirst().line(), header.line(), header.delimiter()));
          }
        });
  }

  /**
   * A padded title looks like a header that names only one of its columns. A bare one looks like a
   * header without the column of the rows' numbers, as R writes it.
   */
  private void requireOnlyTitlesAbove(CsvHeader header) {
    for (CsvHeader row : readings.getOrDefault(header.delimiter(), List.of())) {
      if (row.line() < header.line()
          && (row.names().size() == header.names().size()
              ? !standsOut(header)
              : Decoration.isFigure(header.names().getFirst()))) {
        throw headerOrTitle(row, header);
      }
    }
  }

  /** Whether it has no figure, nor a digit in some column in which most rows below have one. */
  private boolean standsOut(CsvHeader header) {
    List<CsvHeader> below = below(header);
    List<String> names = header.names();
    List<List<String>> records =
        below.stream()
            .filter(row -> row.filled() > 1 && row.names().size() == names.size())
            .map(CsvHeader::names)
            .toList();
    return !hasFigure(header)
        && (below.isEmpty()
            || IntStream.range(0, names.size())
                .filter(at -> !hasDigit(names.get(at)))
                .mapToLong(at -> records.stream().filter(row -> hasDigit(row.get(at))).count())
                .anyMatch(withDigit -> 2 * withDigit > below.size()));
  }

  private void requireNoTitle(CsvHeader header) {
    List<CsvHeader> below = below(header);
    for (CsvHeader row : below) {
      if (row.filled() > header.filled() + (isIndexed(row, header) ? 1 : 0)
          || (row.equals(below.getFirst()) && hasFigure(header) && !hasFigure(row))) {
        throw headerOrTitle(header, row);
      }
    }
  }

  /** A row without a digit, above a column that has one in every row, may be the real header. */
  private void requireRecordFirst(CsvHeader header) {
    List<CsvHeader> rows =
        below(header).stream().filter(row -> row.names().size() == header.names().size()).toList();
    if (allRows || rows.size() < 3) {
      return;
    }
    List<String> first = rows.getFirst().names();
    if (first.stream().anyMatch(TableStart::hasDigit)
        || first.stream().allMatch(name -> Columns.isAmong(name, header.names()))) {
      return;
    }
    for (int column = 0; column < first.size(); column++) {
      int at = column;
      if (!first.get(at).isEmpty()
          && rows.stream().skip(1).allMatch(row -> hasDigit(row.names().get(at)))) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            "Line %d looks like a header. If it is, %s; if it is a record, add --all-rows."
                .formatted(
                    rows.getFirst().line(),
                    header.line() == 0
                        ? "remove it or leave out --columns"
                        : "remove the title above it"));
      }
    }
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  private long rowsFitting(CsvHeader header) {
    return below(header).stream()
        .filter(row -> row.names().size() == header.names().size())
        .count();
  }

  private List<CsvHeader> below(CsvHeader header) {
    return readings.getOrDefault(header.delimiter(), List.of()).stream()
        .filter(row -> row.line() > header.line())
        .toList();
  }

  private static boolean hasFigure(CsvHeader row) {
    return row.names().stream().anyMatch(Decoration::isFigure);
  }

  private static NearjoinException headerOrTitle(CsvHeader upper, CsvHeader lower) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        """
        Line %d may be the header, or a title above line %d. If it is a title, remove it; \
        if it is the header, give each of its columns a name, or repeat its names with --columns."""
            .formatted(upper.line(), lower.line()));
  }

  private static NearjoinException twoDelimiters(CsvHeader one, CsvHeader other) {
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "The rows from line %d on can be cut at '%c' or at '%c'. Choose with --delimiter."
            .formatted(Math.max(1, one.line()), one.delimiter(), other.delimiter()));
  }
}
