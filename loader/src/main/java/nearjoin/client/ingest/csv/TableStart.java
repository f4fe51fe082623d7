package nearjoin.client.ingest.csv;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * Finds the delimiter where no id column tells it: under {@code --columns} and {@code
 * --row-numbers}. Only the widths of the first rows are evidence, so a tie is refused.
 */
final class TableStart {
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

  /** The row that the user has named. A first record can look like any header. */
  Optional<CsvHeader> ofNumberedRows() {
    List<CsvHeader> firsts = readings.values().stream().map(List::getFirst).toList();
    long line = firsts.stream().mapToLong(CsvHeader::line).min().orElse(0);
    if (statedLine == 0 && line > 0) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          Line %d may be the header, a title or a record. If it is the header, add --header-line %1$d. \
          If a later line is, give its number, and if none is, name the columns with --columns."""
              .formatted(line));
    }
    List<CsvHeader> rivals = firsts.stream().filter(row -> row.line() == line).toList();
    List<CsvHeader> cut = rivals.stream().filter(row -> row.names().size() > 1).toList();
    return bestOf(cut.isEmpty() ? rivals : cut);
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

  private long rowsFitting(CsvHeader header) {
    return below(header).stream().filter(row -> header.fits(row.names())).count();
  }

  private List<CsvHeader> below(CsvHeader header) {
    return header.rowsBelow(readings.getOrDefault(header.delimiter(), List.of()));
  }
}
