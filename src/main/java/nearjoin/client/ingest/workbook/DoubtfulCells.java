package nearjoin.client.ingest.workbook;

import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/**
 * Finds a sheet's first cell whose value the workbook lacks, and says why. The library hides the
 * evidence: a cell's type and its style.
 */
final class DoubtfulCells implements Parts.Search {
  static final String CALCULATE =
      "Open the workbook in a spreadsheet, have it calculate all formulas, and save the sheet as CSV.";

  private final boolean hasStyles;
  private String address = "";
  private String type = "";
  private String style = "";
  private boolean hasFormula;

  DoubtfulCells(boolean hasStyles) {
    this.hasStyles = hasStyles;
  }

  static String lacksResult(Object address) {
    return "The formula in %s has no saved result. %s".formatted(address, CALCULATE);
  }

  @Override
  public @Nullable String at(XMLStreamReader element) throws XMLStreamException {
    switch (element.getLocalName()) {
      case "c" -> {
        address = Parts.attribute(element, "r");
        type = Parts.attribute(element, "t");
        style = Parts.attribute(element, "s");
        hasFormula = false;
      }
      case "f" -> hasFormula = true;
      case "v" -> {
        return doubtOn(element.getElementText());
      }
      default -> {}
    }
    return null;
  }

  private @Nullable String doubtOn(String value) {
    String cell = address.isEmpty() ? "a cell" : address;
    if (value.isEmpty()) {
      return hasFormula && !type.equals("str") ? lacksResult(cell) : null;
    }
    return hasStyles || style.matches("0?") || !type.matches("n?")
        ? null
        : "The number in %s has a style, and may be a date, but the workbook lists no styles. Get the sheet as CSV."
            .formatted(cell);
  }
}
