package nearjoin.client.ingest;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;

/**
 * A CSV file's header: the first row that, under one of the delimiters, names the id column. This
 * one rule settles the delimiter and passes over titles, with no guess from the data.
 */
record CsvHeader(char delimiter, long line, List<String> names) {
  private static final int MAX_TITLE_ROWS = 30;
  private static final int NAMES_SHOWN = 8;

  /** Empty if the file has no rows. */
  static Optional<CsvHeader> find(Path file, FileOptions options) throws IOException {
    List<CsvHeader> rows = new ArrayList<>();
    List<NearjoinException> refusals = new ArrayList<>();
    for (char delimiter : options.delimiters()) {
      try (CsvRows top = new CsvRows(new TextFile(file, options.encoding()), delimiter)) {
        readTop(top, delimiter, rows).ifPresent(refusals::add);
      }
    }
    List<CsvHeader> naming =
        rows.stream()
            .filter(row -> options.idColumns().stream().anyMatch(row::has))
            .sorted(comparingLong(CsvHeader::line))
            .toList();
    if (!naming.isEmpty()) {
      return Optional.of(unambiguousFirst(naming).belowTitlesOnly(rows));
    }
    if (rows.isEmpty() && refusals.isEmpty()) {
      return Optional.empty();
    }
    throw refusals.size() == options.delimiters().size()
        ? refusals.getFirst()
        : noIdColumn(rows, options);
  }

  /** Adds the rows that could be the header. Under a wrong delimiter, quoted cells are refused. */
  private static Optional<NearjoinException> readTop(
      CsvRows top, char delimiter, List<CsvHeader> rows) throws IOException {
    try {
      for (int row = 0; row <= MAX_TITLE_ROWS; row++) {
        List<String> cells = top.next();
        if (cells == null) {
          break;
        }
        rows.add(new CsvHeader(delimiter, top.line(), top.requireValid(cells)));
      }
      return Optional.empty();
    } catch (NearjoinException e) {
      return Optional.of(
          new NearjoinException(e.code(), "Line " + top.line() + ": " + e.getMessage()));
    }
  }

  /** The first of the candidates that names a column. */
  String idColumn(List<String> candidates) {
    return candidates.stream().filter(this::has).findFirst().orElseThrow();
  }

  private boolean has(String name) {
    return names.stream().anyMatch(name::equalsIgnoreCase);
  }

  /** Otherwise a row of data, say from Idaho, could pass for the header. */
  private CsvHeader belowTitlesOnly(List<CsvHeader> rows) {
    for (CsvHeader row : rows) {
      if (row.delimiter == delimiter && row.line < line && row.filled() >= Math.max(2, filled())) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT,
            """
            Line %d names the id column, but line %d is as wide and may be the header. \
            If it is, name its id column with --id-column; if not, remove it."""
                .formatted(line, row.line));
      }
    }
    return this;
  }

  private long filled() {
    return names.stream().filter(name -> !name.isEmpty()).count();
  }

  private static CsvHeader unambiguousFirst(List<CsvHeader> naming) {
    CsvHeader first = naming.getFirst();
    if (naming.stream().anyMatch(row -> row.line == first.line && !row.names.equals(first.names))) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The header on line %d names the id column under two delimiters. Choose with --delimiter."
              .formatted(first.line));
    }
    return first;
  }

  private static NearjoinException noIdColumn(List<CsvHeader> rows, FileOptions options) {
    CsvHeader widest = rows.stream().max(comparingInt(row -> row.names.size())).orElseThrow();
    return new NearjoinException(
        ErrorCode.BAD_INPUT,
        "No header names a column %s. Name the id column with --id-column%s. Line %d has %s."
            .formatted(
                quoted(options.idColumns(), " or "),
                widest.names.size() == 1 ? ", or the delimiter with --delimiter" : "",
                widest.line,
                quoted(widest.names, ", ")));
  }

  private static String quoted(List<String> names, String separator) {
    return names.stream().limit(NAMES_SHOWN).map("'%.40s'"::formatted).collect(joining(separator))
        + (names.size() > NAMES_SHOWN ? " and more" : "");
  }
}
