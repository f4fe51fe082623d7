package nearjoin.client.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.util.regex.Pattern;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.common.json.Json;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** JSON that is not one record a line: an array, indented records, or a GeoJSON collection. */
final class JsonDocumentReader implements EntryReader<ValidRecord> {
  private static final int HEAD_CHARS = 4096;
  private static final Pattern NOT_LINES =
      Pattern.compile(
          "\\s*(\\[|\\{([^\r\n]*[{\\[,])?[ \t]*[\r\n]+\\s*[\"\\]}]|\\{[^\r\n]*\\[[ \t]*[\r\n])");

  /** Its type may come after its features, and so beyond the head. */
  private static final Pattern COLLECTION =
      Pattern.compile(
          "\"type\"\\s*:\\s*\"FeatureCollection\"|\"features\"\\s*:\\s*\\[\\s*\\{[^\\]]*\"(geometry|properties)\"");

  private final TextFile file;
  private final JsonParser parser;
  private final JsonRecords records;
  private final boolean geoJson;
  private long line = 1;

  JsonDocumentReader(EncodedFile source, JsonRecords records) throws IOException {
    geoJson = COLLECTION.matcher(source.head(HEAD_CHARS)).find();
    file = source.open();
    this.records = records;
    parser = JsonText.FACTORY.createParser(file);
  }

  /** Lines are read by another reader, which can go on after a bad one. */
  static boolean isNeededFor(EncodedFile file) throws IOException {
    String head = file.head(HEAD_CHARS);
    return NOT_LINES.matcher(head).lookingAt() || COLLECTION.matcher(head).find();
  }

  static boolean showsRecords(EncodedFile file) throws IOException {
    String head = file.head(HEAD_CHARS);
    return head.contains("\"id\"") || COLLECTION.matcher(head).find();
  }

  @Override
  public @Nullable Entry<ValidRecord> next() throws IOException {
    try {
      for (JsonToken token = advance(); token != null; token = advance()) {
        String text = recordAt(token);
        if (text != null) {
          return new Entry<>(line, text.length(), records.parserOf(text, file));
        }
      }
      return null;
    } catch (JsonProcessingException e) {
      // The parser's own message may quote a value.
      line = parser.currentLocation().getLineNr();
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The file is not valid JSON near column %d, or has a field's name twice."
              .formatted(parser.currentLocation().getColumnNr()));
    }
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private @Nullable JsonToken advance() throws IOException {
    file.beginEntry();
    JsonToken token = parser.nextToken();
    line = parser.currentTokenLocation().getLineNr();
    return token;
  }

  /** Null for what stands around the records. */
  private @Nullable String recordAt(JsonToken token) throws IOException {
    boolean outermost = parser.getParsingContext().getNestingDepth() == 1;
    if (token == JsonToken.FIELD_NAME) {
      parser.nextToken();
      parser.skipChildren();
      return null;
    }
    if (token.isStructEnd() || (token == JsonToken.START_ARRAY && outermost)) {
      return null;
    }
    return token == JsonToken.START_OBJECT && outermost
        ? objectUnlessCollection()
        : JsonText.ofValue(parser);
  }

  /** In a collection, it stops before the first feature, so that the features are streamed. */
  private @Nullable String objectUnlessCollection() throws IOException {
    var members = Json.object();
    boolean collection = false;
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      if (parser.nextToken() == JsonToken.START_ARRAY
          && name.equals("features")
          && (collection || (geoJson && members.isEmpty()))) {
        return null;
      }
      String value = JsonText.ofValue(parser);
      collection |= value.equals("\"FeatureCollection\"");
      members.putRawValue(name, new RawValue(value));
    }
    return Json.MAPPER.writeValueAsString(members);
  }
}
