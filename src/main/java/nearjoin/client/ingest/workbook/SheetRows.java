package nearjoin.client.ingest.workbook;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.function.IOBiConsumer;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;

/** Streams the text of one sheet's cells. */
final class SheetRows {
  /** How a workbook writes a character that XML cannot hold. */
  private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

  /** No double has more places before or after its point. */
  private static final int MOST_PLACES = 400;

  private final ReadableWorkbook workbook;
  private final Provenance provenance;
  private final DateSystem dates;
  private final char decimalMark;
  private final Map<Integer, CellFormat> formats = new HashMap<>();
  private boolean hasEmptyResult;

  private SheetRows(ReadableWorkbook workbook, Provenance provenance, FileOptions options) {
    this.workbook = workbook;
    this.provenance = provenance;
    DateSystem from1900 = provenance.byExcel() ? DateSystem.EXCEL_1900 : DateSystem.OTHER_1900;
    dates = workbook.isDate1904() ? DateSystem.FROM_1904 : from1900;
    // The option is then applied to all cells, and must leave typed numbers as they are.
    decimalMark = options.rows().cells().decimalComma() ? ',' : '.';
  }

  /** Gives each row that has a value, with its number and without empty cells at its end. */
  static void read(Path file, FileOptions options, IOBiConsumer<Integer, List<String>> sink)
      throws IOException {
    try (var parts = new Parts(file)) {
      boolean hasStyles = parts.hasStyles();
      var reading = new ReadingOptions(hasStyles, false);
      try (var workbook = new ReadableWorkbook(file.toFile(), reading)) {
        var rows = new SheetRows(workbook, Provenance.of(parts), options);
        String name = options.sheet();
        Sheet sheet = name == null ? rows.onlySheet() : rows.sheetNamed(name);
        rows.read(sheet, sink);
        // Few sheets need this second reading.
        if (rows.hasEmptyResult || !hasStyles) {
          parts
              .find(parts.ofSheet(sheet.getId()), new DoubtfulCells(hasStyles))
              .ifPresent(
                  doubt -> {
                    throw refusal(doubt);
                  });
        }
      }
    }
  }

  private void read(Sheet sheet, IOBiConsumer<Integer, List<String>> sink) throws IOException {
    try (Stream<Row> stream = sheet.openStream()) {
      for (Iterator<Row> rows = stream.iterator(); rows.hasNext(); ) {
        Row row = rows.next();
        List<String> cells = new ArrayList<>(row.getCellCount());
        row.forEach(cell -> cells.add(cell == null ? "" : textOf(cell)));
        while (!cells.isEmpty() && cells.getLast().isBlank()) {
          cells.removeLast();
        }
        if (!cells.isEmpty()) {
          sink.accept(row.getRowNum(), cells);
        }
      }
    }
  }

  private Sheet sheetNamed(String name) {
    List<Sheet> all = workbook.getSheets().toList();
    return all.stream()
        .filter(it -> it.getName().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> refusal("There is no sheet '%s', only %s.".formatted(name, names(all))));
  }

  /** New workbooks often come with spare sheets, so empty ones do not count. */
  private Sheet onlySheet() throws IOException {
    List<Sheet> filled = new ArrayList<>();
    for (Sheet sheet : workbook.getSheets().toList()) {
      try (Stream<Row> rows = sheet.openStream()) {
        if (rows.flatMap(Row::stream).anyMatch(it -> it != null && isFilled(it))) {
          filled.add(sheet);
        }
      }
    }
    if (filled.size() > 1) {
      throw refusal("There are the sheets %s. Choose one with --sheet.".formatted(names(filled)));
    }
    return filled.isEmpty() ? workbook.getFirstSheet() : filled.getFirst();
  }

  private static boolean isFilled(Cell cell) {
    return cell.getFormula() != null || !cell.getText().isBlank();
  }

  /** Programs that cannot calculate save nothing, an empty number or 0. */
  private void requireResult(Cell formula) {
    if (formula.getRawValue() == null) {
      throw refusal(DoubtfulCells.lacksResult(formula.getAddress()));
    } else if (provenance.awaitsCalculation()
        && formula.getValue() instanceof BigDecimal
        && "0".equals(formula.getRawValue())) {
      throw refusal(
          "The 0 in %s may stand for a formula's missing result, since the workbook asks to be calculated. %s"
              .formatted(formula.getAddress(), DoubtfulCells.CALCULATE));
    }
    hasEmptyResult |= formula.getValue() == null;
  }

  private String textOf(Cell cell) {
    if (cell.getFormula() != null) {
      requireResult(cell);
    }
    return switch (cell.getValue()) {
      case null -> "";
      case BigDecimal number when Math.abs((long) number.scale()) > MOST_PLACES ->
          throw refusal("The number in " + cell.getAddress() + " is out of range.");
      case BigDecimal number -> textOf(cell, number);
      case Boolean truth -> truth ? "TRUE" : "FALSE";
      case Object text -> unescaped(text.toString());
    };
  }

  private String textOf(Cell cell, BigDecimal number) {
    try {
      return formatOf(cell).textOf(number);
    } catch (DateTimeException e) {
      throw refusal(
          "The date in %s is in doubt. %s Have the program that wrote it save such dates as text, or the sheet as CSV."
              .formatted(cell.getAddress(), e.getMessage()));
    }
  }

  private CellFormat formatOf(Cell cell) {
    return formats.computeIfAbsent(
        requireNonNullElse(cell.getDataFormatId(), 0),
        id ->
            new CellFormat(
                id, requireNonNullElse(cell.getDataFormatString(), ""), dates, decimalMark));
  }

  private static String unescaped(String text) {
    return !text.contains("_x")
        ? text
        : ESCAPE
            .matcher(text)
            .replaceAll(
                it ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(it.group(1), 16))));
  }

  private static String names(List<Sheet> sheets) {
    return sheets.stream().map(Sheet::getName).collect(joining("', '", "'", "'"));
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
