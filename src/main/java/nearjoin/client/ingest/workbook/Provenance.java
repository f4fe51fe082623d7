package nearjoin.client.ingest.workbook;

import java.io.IOException;

/**
 * What a workbook says of the program that wrote it. The library reads neither fact.
 *
 * @param byExcel or by a program that goes by its name
 * @param awaitsCalculation whoever opens it is asked to calculate all formulas
 */
record Provenance(boolean byExcel, boolean awaitsCalculation) {
  static Provenance of(Parts parts) throws IOException {
    Parts.Search application =
        it -> it.getLocalName().equals("Application") ? it.getElementText() : null;
    Parts.Search calculation =
        it -> it.getLocalName().equals("calcPr") ? Parts.attribute(it, "fullCalcOnLoad") : null;
    return new Provenance(
        parts.find("docProps/app.xml", application).orElse("").matches("Microsoft.* Excel.*"),
        parts.find("xl/workbook.xml", calculation).orElse("").matches("1|true"));
  }
}
