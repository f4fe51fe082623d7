package nearjoin.client.ingest.workbook;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Objects;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * What a workbook says of the program that wrote it. The library reads neither fact.
 *
 * @param byExcel or by a program that goes by its name
 * @param awaitsCalculation whoever opens it is asked to calculate all formulas
 */
record Provenance(boolean byExcel, boolean awaitsCalculation) {
  static Provenance of(Path file) throws IOException {
    try (ZipFile zip = ZipFile.builder().setPath(file).get()) {
      return new Provenance(
          textOf(zip, "docProps/app.xml", "Application", null).matches("Microsoft.* Excel.*"),
          textOf(zip, "xl/workbook.xml", "calcPr", "fullCalcOnLoad").matches("1|true"));
    } catch (XMLStreamException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Of the first such element, or of its attribute. Empty if there is none. */
  private static String textOf(ZipFile zip, String part, String element, @Nullable String attribute)
      throws IOException, XMLStreamException {
    ZipArchiveEntry entry = zip.getEntry(part);
    if (entry == null) {
      return "";
    }
    XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
    parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try (InputStream bytes = zip.getInputStream(entry)) {
      for (XMLStreamReader xml = parsers.createXMLStreamReader(bytes); xml.hasNext(); ) {
        if (xml.next() == XMLStreamConstants.START_ELEMENT && xml.getLocalName().equals(element)) {
          return attribute == null
              ? xml.getElementText()
              : Objects.requireNonNullElse(xml.getAttributeValue(null, attribute), "");
        }
      }
      return "";
    }
  }
}
