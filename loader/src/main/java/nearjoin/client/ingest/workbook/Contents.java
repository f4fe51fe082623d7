package nearjoin.client.ingest.workbook;

import static nearjoin.client.ingest.workbook.Parts.attribute;
import static nearjoin.client.ingest.workbook.Parts.children;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import nearjoin.client.ingest.files.FileKind;

/** What a workbook says outside its sheets, and their cells refer to (ECMA-376, part 1, 18). */
final class Contents {
  private static final String TYPES = "[Content_Types].xml";

  /** A sheet, and the part that has its cells. */
  record Sheet(String name, String part) {}

  private final Parts parts;
  private final List<Sheet> sheets = new ArrayList<>();
  private final List<String> strings = new ArrayList<>();
  private final Map<Integer, String> formatCodes = new HashMap<>();
  private final List<Integer> formatOfStyle = new ArrayList<>();
  private final Map<Integer, CellFormat> formats = new HashMap<>();
  private DateSystem dates = DateSystem.OTHER_1900;
  private boolean awaitsCalculation;
  private boolean isOutOfDate;

  Contents(Parts parts) throws IOException {
    this.parts = parts;
    String main = related("", "officeDocument").orElse("xl/workbook.xml");
    if (!parts.has(TYPES) || main.endsWith(".bin")) {
      throw FileKind.unreadable();
    }
    if (parts.has("docProps/app.xml")) {
      parts.read("docProps/app.xml", this::readProperty);
    }
    Map<String, String> partsById = new HashMap<>();
    parts.relationshipsOf(main).forEach(it -> partsById.put(it.id(), it.part()));
    parts.read(main, it -> readSetting(it, partsById));
    readIfListed(main, "styles", this::readStyles);
    readIfListed(main, "sharedStrings", it -> strings.add(StoredCell.richText(it)));
  }

  List<Sheet> sheets() {
    return sheets;
  }

  /** Whether whoever opens it is asked to calculate all formulas. */
  boolean awaitsCalculation() {
    return awaitsCalculation;
  }

  /** Whether it says that it was saved before its formulas had been calculated. */
  boolean isOutOfDate() {
    return isOutOfDate;
  }

  Optional<String> sharedString(int number) {
    return number >= 0 && number < strings.size()
        ? Optional.of(strings.get(number))
        : Optional.empty();
  }

  /** Empty if the workbook lacks the style. It need not list the first. */
  Optional<CellFormat> formatOf(int style) {
    if (style < 0 || style >= Math.max(1, formatOfStyle.size())) {
      return Optional.empty();
    }
    return Optional.of(
        formats.computeIfAbsent(
            formatOfStyle.isEmpty() ? 0 : formatOfStyle.get(style),
            id -> new CellFormat(formatCodes.getOrDefault(id, CellFormat.builtIn(id)), dates)));
  }

  private Optional<String> related(String from, String type) throws IOException {
    return parts.relationshipsOf(from).stream()
        .filter(it -> it.type().endsWith("/" + type))
        .map(Parts.Relationship::part)
        .findFirst();
  }

  /** A part that is listed but missing matters only to a cell that refers to it. */
  private void readIfListed(String main, String type, Parts.Visitor visitor) throws IOException {
    List<String> names = new ArrayList<>(related(main, type).stream().toList());
    parts.read(
        TYPES,
        it -> {
          if (attribute(it, "ContentType").endsWith(".spreadsheetml." + type + "+xml")) {
            names.add(Parts.resolve("", attribute(it, "PartName")));
          }
        });
    if (!names.isEmpty() && parts.has(names.getFirst())) {
      parts.read(names.getFirst(), visitor);
    }
  }

  private void readProperty(XMLStreamReader xml) throws XMLStreamException {
    if (xml.getLocalName().equals("Application")
        && xml.getElementText().matches("Microsoft.* Excel.*")) {
      dates = DateSystem.EXCEL_1900;
    }
  }

  private void readSetting(XMLStreamReader xml, Map<String, String> partsById)
      throws XMLStreamException, IOException {
    switch (xml.getLocalName()) {
      case "workbookPr" -> dates = isSet(xml, "date1904") ? DateSystem.FROM_1904 : dates;
      case "calcPr" -> {
        awaitsCalculation = isSet(xml, "fullCalcOnLoad");
        isOutOfDate = attribute(xml, "calcCompleted").matches("0|false");
      }
      case "sheets" ->
          children(
              xml,
              "sheet",
              it -> {
                // An old module of macros is listed as a sheet without a part.
                String id = attribute(it, "id");
                if (!id.isEmpty()) {
                  sheets.add(new Sheet(attribute(it, "name"), partsById.getOrDefault(id, id)));
                }
              });
      default -> {}
    }
  }

  /** Tables and conditional formats list formats too, whose ids are not those of cells. */
  private void readStyles(XMLStreamReader xml) throws XMLStreamException, IOException {
    switch (xml.getLocalName()) {
      case "numFmts" ->
          children(xml, "numFmt", it -> formatCodes.put(formatId(it), attribute(it, "formatCode")));
      case "cellXfs" -> children(xml, this::readStyle);
      default -> {}
    }
  }

  /** A style with some program's extensions has a plain one as its fallback. */
  private void readStyle(XMLStreamReader xml) throws XMLStreamException, IOException {
    Parts.Visitor style = it -> formatOfStyle.add(formatId(it));
    if (xml.getLocalName().equals("xf")) {
      style.at(xml);
    } else {
      children(xml, "Fallback", it -> children(it, "xf", style));
    }
  }

  private static int formatId(XMLStreamReader xml) {
    String id = attribute(xml, "numFmtId");
    return id.isEmpty() ? 0 : Integer.parseInt(id);
  }

  private static boolean isSet(XMLStreamReader xml, String flag) {
    return attribute(xml, flag).matches("1|true");
  }
}
