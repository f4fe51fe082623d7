package nearjoin.client.ingest.workbook;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.FilenameUtils;

/**
 * Streams the XML files in a workbook's archive. Elements go by their local names, which Strict
 * workbooks share with the usual ones.
 */
final class Parts implements Closeable {
  /** Is shown the start of an element. It may leave the reader there, or at that element's end. */
  interface Visitor {
    void at(XMLStreamReader element) throws XMLStreamException, IOException;
  }

  /** A link from one part to another. */
  record Relationship(String id, String type, String part) {}

  private final ZipFile zip;
  private final Map<String, ZipArchiveEntry> entries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  Parts(Path file) throws IOException {
    zip = ZipFile.builder().setPath(file).get();
    Collections.list(zip.getEntries()).forEach(it -> entries.put(resolve("", it.getName()), it));
  }

  /** In any namespace, and empty if there is none. */
  static String attribute(XMLStreamReader element, String name) {
    for (int at = 0; at < element.getAttributeCount(); at++) {
      if (element.getAttributeLocalName(at).equals(name)) {
        return element.getAttributeValue(at);
      }
    }
    return "";
  }

  /** Shows each child of an element, and leaves the reader at the element's end. */
  static void children(XMLStreamReader xml, Visitor visitor)
      throws XMLStreamException, IOException {
    for (int depth = 0; depth >= 0; ) {
      if (xml.next() == XMLStreamConstants.START_ELEMENT && depth++ == 0) {
        visitor.at(xml);
      }
      depth -= xml.isEndElement() ? 1 : 0;
    }
  }

  /** Likewise, for the children of one name. */
  static void children(XMLStreamReader xml, String name, Visitor visitor)
      throws XMLStreamException, IOException {
    children(
        xml,
        child -> {
          if (child.getLocalName().equals(name)) {
            visitor.at(child);
          }
        });
  }

  /** The name of the part that a link from another leads to. */
  static String resolve(String from, String target) {
    String path =
        target.startsWith("/") ? target.substring(1) : FilenameUtils.getPath(from) + target;
    return Objects.requireNonNullElse(FilenameUtils.normalize(path, true), path);
  }

  boolean has(String part) {
    return entries.containsKey(part);
  }

  /** Shows each child of the part's root. */
  void read(String part, Visitor visitor) throws IOException {
    ZipArchiveEntry entry = entries.get(part);
    if (entry == null) {
      throw new IOException("it lacks its part " + part);
    }
    XMLInputFactory parsers = new InputFactoryImpl();
    parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try (InputStream bytes = zip.getInputStream(entry)) {
      XMLStreamReader xml = parsers.createXMLStreamReader(bytes);
      while (!xml.isStartElement()) {
        xml.next();
      }
      children(xml, visitor);
    } catch (XMLStreamException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Those of a part, or for the empty name, of the archive. */
  List<Relationship> relationshipsOf(String part) throws IOException {
    List<Relationship> all = new ArrayList<>();
    String list = resolve(part, "_rels/" + FilenameUtils.getName(part) + ".rels");
    if (has(list)) {
      read(
          list,
          it ->
              all.add(
                  new Relationship(
                      attribute(it, "Id"),
                      attribute(it, "Type"),
                      resolve(part, attribute(it, "Target")))));
    }
    return all;
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
