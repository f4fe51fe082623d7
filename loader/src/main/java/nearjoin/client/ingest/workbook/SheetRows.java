package nearjoin.client.ingest.workbook;

import static java.util.stream.Collectors.joining;
import static nearjoin.client.ingest.workbook.Parts.attribute;
import static nearjoin.client.ingest.workbook.Parts.children;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.workbook.Contents.Sheet;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import org.apache.commons.io.function.IOBiConsumer;

/** Streams the text of one sheet's cells. */
final class SheetRows {
  private static final Pattern ADDRESS = Pattern.compile("([A-Z]{1,3})([0-9]{1,9})");
  private static final int LETTERS = 26;

  /** Ends a look at a sheet. */
  private static final class HasRows extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final Contents workbook;
  private final IOBiConsumer<Integer, List<String>> sink;

  /** By column, the last row that an array formula fills. */
  private final int[] arrayEnds = new int[columnOf("ZZZ") + 1];

  private int row;
  private int column;

  private SheetRows(Contents workbook, IOBiConsumer<Integer, List<String>> sink) {
    this.workbook = workbook;
    this.sink = sink;
  }

  /** Gives each row that has a value, with its number and without empty cells at its end. */
  static void read(Path file, FileOptions options, IOBiConsumer<Integer, List<String>> sink)
      throws IOException {
    try (var parts = new Parts(file)) {
      var workbook = new Contents(parts);
      if (workbook.sheets().isEmpty()) {
        throw new IOException("it has no sheet");
      }
      String name = options.sheet();
      Sheet sheet = name == null ? onlySheet(parts, workbook) : sheetNamed(name, workbook.sheets());
      new SheetRows(workbook, sink).read(parts, sheet);
    }
  }

  private void read(Parts parts, Sheet sheet) throws IOException {
    parts.read(
        sheet.part(),
        it -> {
          if (it.getLocalName().equals("sheetData")) {
            children(it, "row", this::readRow);
          }
        });
  }

  /** A row or a cell without an address follows the one before. */
  private void readRow(XMLStreamReader xml) throws XMLStreamException, IOException {
    String stated = attribute(xml, "r");
    row = stated.isEmpty() ? row + 1 : Integer.parseInt(stated);
    column = 0;
    List<String> cells = new ArrayList<>();
    children(xml, "c", it -> readCell(it, cells));
    if (!cells.isEmpty()) {
      sink.accept(row, cells);
    }
  }

  private void readCell(XMLStreamReader xml, List<String> cells)
      throws XMLStreamException, IOException {
    String address = moveTo(attribute(xml, "r"));
    var cell = new StoredCell(xml, address, column < arrayEnds.length && row <= arrayEnds[column]);
    if (!cell.arrayRange().isEmpty()) {
      noteArray(cell.arrayRange());
    }
    String text = cell.textIn(workbook);
    if (text.isBlank()) {
      return;
    }
    while (cells.size() < column) {
      cells.add("");
    }
    if (!cells.set(column - 1, text).isEmpty()) {
      throw new IOException("it has two values for " + address);
    }
  }

  /** The range begins at the current cell. */
  private void noteArray(String range) {
    Matcher end = ADDRESS.matcher(range.substring(range.indexOf(':') + 1).replace("$", ""));
    if (end.matches() && columnOf(end.group(1)) >= column) {
      Arrays.fill(arrayEnds, column, columnOf(end.group(1)) + 1, Integer.parseInt(end.group(2)));
    }
  }

  private String moveTo(String stated) throws IOException {
    if (stated.isEmpty()) {
      return lettersOf(++column) + row;
    }
    Matcher address = ADDRESS.matcher(stated);
    if (!address.matches()) {
      throw new IOException("a cell of row " + row + " has no valid address");
    }
    column = columnOf(address.group(1));
    row = Integer.parseInt(address.group(2));
    return stated;
  }

  private static int columnOf(String letters) {
    int column = 0;
    for (int at = 0; at < letters.length(); at++) {
      column = column * LETTERS + letters.charAt(at) - 'A' + 1;
    }
    return column;
  }

  private static String lettersOf(int column) {
    return column == 0
        ? ""
        : lettersOf((column - 1) / LETTERS) + (char) ('A' + (column - 1) % LETTERS);
  }

  private static Sheet sheetNamed(String name, List<Sheet> all) {
    return all.stream()
        .filter(it -> it.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> refusal("There is no sheet '%s', only %s.".formatted(name, names(all))));
  }

  /** New workbooks often come with spare sheets, so empty ones do not count. */
  private static Sheet onlySheet(Parts parts, Contents workbook) throws IOException {
    List<Sheet> filled = new ArrayList<>();
    for (Sheet sheet : workbook.sheets()) {
      try {
        new SheetRows(
                workbook,
                (_, _) -> {
                  throw new HasRows();
                })
            .read(parts, sheet);
      } catch (HasRows _) {
        filled.add(sheet);
      }
    }
    if (filled.size() > 1) {
      throw refusal("There are the sheets %s. Choose one with --sheet.".formatted(names(filled)));
    }
    return filled.isEmpty() ? workbook.sheets().getFirst() : filled.getFirst();
  }

  private static String names(List<Sheet> sheets) {
    return sheets.stream().map(Sheet::name).collect(joining("', '", "'", "'"));
  }

  private static NearjoinException refusal(String message) {
    return new NearjoinException(ErrorCode.BAD_INPUT, message);
  }
}
