package nearjoin.client.ingest.workbook;

import static java.util.Objects.requireNonNullElse;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Searches a workbook's XML for what the library does not tell. */
final class Parts implements Closeable {
  /** Is shown the start of each element, until it returns something. */
  interface Search {
    @Nullable String at(XMLStreamReader element) throws XMLStreamException;
  }

  private final ZipFile zip;

  Parts(Path file) throws IOException {
    zip = ZipFile.builder().setPath(file).get();
  }

  static String attribute(XMLStreamReader element, String name) {
    return requireNonNullElse(element.getAttributeValue(null, name), "");
  }

  /** Empty also if there is no such part. */
  Optional<String> find(String part, Search search) throws IOException {
    for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
      if (entry.getName().equalsIgnoreCase(part)) {
        return find(entry, search);
      }
    }
    return Optional.empty();
  }

  boolean hasStyles() throws IOException {
    Search styles =
        it ->
            attribute(it, "ContentType").endsWith(".spreadsheetml.styles+xml")
                ? attribute(it, "PartName")
                : null;
    return find("[Content_Types].xml", styles).isPresent();
  }

  /** The name of the part that has a sheet's cells. */
  String ofSheet(String id) throws IOException {
    Search target = it -> attribute(it, "Id").equals(id) ? attribute(it, "Target") : null;
    return find("xl/_rels/workbook.xml.rels", target)
        .map(it -> it.startsWith("/") ? it.substring(1) : "xl/" + it)
        .orElseThrow(() -> new IOException("it lists its sheets in an unusual place"));
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  private Optional<String> find(ZipArchiveEntry part, Search search) throws IOException {
    XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
    parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // These count every &amp; of a sheet. Without a DTD, no entity is longer than its name.
    parsers.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    parsers.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    try (InputStream bytes = zip.getInputStream(part)) {
      for (XMLStreamReader xml = parsers.createXMLStreamReader(bytes); xml.hasNext(); ) {
        String found = xml.next() == XMLStreamConstants.START_ELEMENT ? search.at(xml) : null;
        if (found != null) {
          return Optional.of(found);
        }
      }
      return Optional.empty();
    } catch (XMLStreamException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
