package nearjoin.client.ingest.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.JsonText;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead through a file's outermost objects, to tell what each is. The member that tells may
 * come last, and a collection is too large to hold until then.
 */
final class JsonOutlines implements Closeable {
  /**
   * One outermost object.
   *
   * @param ofEsri whether it has a member that only Esri's sets of features have
   * @param list the first member that holds a list of objects or of rows
   * @param last whether nothing follows it
   */
  record Outline(
      @Nullable String type,
      int members,
      boolean hasFeatures,
      boolean ofEsri,
      @Nullable String list,
      boolean last) {
    boolean isCollection() {
      return (hasFeatures && (ofEsri || GeoJson.COLLECTION.equals(type)))
          || (members == 1 && GeoJson.FEATURES.equals(list));
    }
  }

  private static final Set<String> OF_ESRI =
      Set.of("objectIdFieldName", "displayFieldName", "geometryType", "exceededTransferLimit");

  private final TextFile file;
  private final JsonParser parser;

  JsonOutlines(EncodedFile source) throws IOException {
    file = source.open();
    parser = JsonText.FACTORY.createParser(file);
  }

  /** False too if the first value is malformed, which the file's reader will report. */
  static boolean beginsWithCollection(EncodedFile source) throws IOException {
    try (JsonOutlines outlines = new JsonOutlines(source)) {
      return outlines.advance() == JsonToken.START_OBJECT && outlines.next().isCollection();
    } catch (JsonProcessingException | NearjoinException e) {
      return false;
    }
  }

  /** Call it only if another outermost object has begun in the file. */
  Outline next() throws IOException {
    while (parser.currentToken() != JsonToken.START_OBJECT || depth() != 1) {
      advance();
    }
    String type = null;
    String list = null;
    String member = null;
    int members = 0;
    boolean hasFeatures = false;
    boolean ofEsri = false;
    for (JsonToken token = advance(); token != null && depth() > 0; token = advance()) {
      if (depth() == 1 && token == JsonToken.FIELD_NAME) {
        member = parser.currentName();
        members++;
        hasFeatures |= member.equals(GeoJson.FEATURES);
        ofEsri |= OF_ESRI.contains(member);
      } else if (depth() == 1 && token == JsonToken.VALUE_STRING && "type".equals(member)) {
        type = parser.getText();
      } else if (list == null && beginsItem(token)) {
        list = member;
      }
    }
    return new Outline(type, members, hasFeatures, ofEsri, list, advance() == null);
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  /** Lists of lists that lie deeper are usually coordinates. */
  private boolean beginsItem(JsonToken token) {
    JsonStreamContext around = parser.getParsingContext().getParent();
    return around != null
        && around.inArray()
        && (token == JsonToken.START_OBJECT || (token == JsonToken.START_ARRAY && depth() == 3));
  }

  private int depth() {
    return parser.getParsingContext().getNestingDepth();
  }

  private @Nullable JsonToken advance() throws IOException {
    file.beginEntry();
    return parser.nextToken();
  }
}
