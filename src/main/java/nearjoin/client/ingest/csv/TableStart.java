package nearjoin.client.ingest.csv;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Finds the delimiter where no id column tells it: under {@code --columns} and {@code
 * --row-numbers}. Only the widths of the first rows are evidence, so a tie is refused.
 */
final class TableStart {
  /** Such as {@code address1} or {@code V2}. */
  private static final Pattern NUMBERED_NAME = Pattern.compile("[\\p{L}_.]+[0-9]{1,2}");

  /** The file's first rows, as each delimiter cuts them. */
  private final Map<Character, List<CsvHeader>> readings;

  /** What {@code --header-line} says, or 0. */
  private final long statedLine;

  TableStart(List<CsvHeader> rows, long statedLine) {
    this.statedLine = statedLine;
    readings =
        rows.stream().collect(groupingBy(CsvHeader::delimiter, TreeMap::new, Collectors.toList()));
  }

  /** Empty if no row has that many cells. */
  Optional<CsvHeader> ofColumns(List<String> given) {
    return bestOf(
        readings.keySet().stream()
            .map(delimiter -> new CsvHeader(delimiter, statedLine, given))
            .filter(header -> rowsFitting(header) > 0)
            .toList());
  }

  /** The first row. Unless the user has said so, it must not look like a title or a record. */
  Optional<CsvHeader> ofNumberedRows(int headerRows) {
    List<CsvHeader> firsts = readings.values().stream().map(List::getFirst).toList();
    long line = firsts.stream().mapToLong(CsvHeader::line).min().orElse(0);
    List<CsvHeader> rivals = firsts.stream().filter(row -> row.line() == line).toList();
    List<CsvHeader> cut = rivals.stream().filter(row -> row.names().size() > 1).toList();
    Optional<CsvHeader> header = bestOf(cut.isEmpty() ? rivals : cut);
    if (statedLine == 0) {
      (cut.isEmpty() ? rivals : header.stream().toList())
          .forEach(row -> requirePlainHeader(row, headerRows));
    }
    return header;
  }

  private Optional<CsvHeader> bestOf(List<CsvHeader> rivals) {
    List<CsvHeader> sorted =
        rivals.stream().sorted(comparingLong(header -> -rowsFitting(header))).toList();
    if (sorted.size() > 1
        && sorted.getFirst().names().size() > 1
        && rowsFitting(sorted.get(0)) == rowsFitting(sorted.get(1))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The rows from line %d on can be cut at '%c' or at '%c'. Choose with --delimiter."
              .formatted(
                  Math.max(1, sorted.getFirst().line()),
                  sorted.get(0).delimiter(),
                  sorted.get(1).delimiter()));
    }
    return sorted.stream().findFirst();
  }

  /** It names each column with a value, has no figure, is unlike the records, and is as wide. */
  private void requirePlainHeader(CsvHeader header, int headerRows) {
    List<CsvHeader> below = below(header);
    if (header.names().stream().anyMatch(Decoration::isFigure)
        || isLikeTheRecords(header, below.stream().skip(headerRows - 1L).toList())
        || below.stream().anyMatch(row -> fillsUnnamedColumn(row.names(), header.names()))
        || below.stream().limit(1).anyMatch(row -> !header.fits(row.names()))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          Line %d may be the header, a title or a record. Say which line is the header with \
          --header-line, or if the file has none, name the columns with --columns."""
              .formatted(header.line()));
    }
  }

  /** It shares a value with one of them, or has digits wherever they do. */
  private static boolean isLikeTheRecords(CsvHeader header, List<CsvHeader> below) {
    List<String> names = header.names();
    List<List<String>> rows =
        below.stream()
            .filter(row -> header.fits(row.names()))
            .map(row -> header.fitted(row.names()))
            .filter(row -> !header.isRepeatedBy(row))
            .toList();
    List<Integer> withDigits =
        IntStream.range(0, names.size())
            .filter(at -> Likeness.nearlyAll(Likeness.filledCells(rows, at), Decoration::hasDigit))
            .boxed()
            .toList();
    return rows.stream().anyMatch(row -> Likeness.sharesAWord(names, row))
        || (!withDigits.isEmpty()
            && withDigits.stream()
                .allMatch(at -> isValueWithDigits(names.get(at), Likeness.filledCells(rows, at))));
  }

  private static boolean isValueWithDigits(String cell, List<String> column) {
    if (column.stream().allMatch(Decoration::isNumber)) {
      return Decoration.isNumber(cell);
    }
    return NUMBERED_NAME.matcher(cell).matches()
        ? Likeness.isNumberedLike(cell, column)
        : Decoration.hasDigit(cell);
  }

  /** Data frames write each row's number in a first column without a name. */
  private static boolean fillsUnnamedColumn(List<String> cells, List<String> names) {
    for (int at = Decoration.isFigure(cells.getFirst()) ? 1 : 0; at < cells.size(); at++) {
      boolean unnamed = at < names.size() ? names.get(at).isEmpty() : names.size() == 1;
      if (unnamed && !cells.get(at).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private long rowsFitting(CsvHeader header) {
    return below(header).stream().filter(row -> header.fits(row.names())).count();
  }

  private List<CsvHeader> below(CsvHeader header) {
    return header.rowsBelow(readings.getOrDefault(header.delimiter(), List.of()));
  }
}
