package nearjoin.client.ingest.json;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Objects;
import java.util.regex.Pattern;
import nearjoin.client.ingest.files.EncodedFile;
import nearjoin.client.ingest.files.EntryReader;
import nearjoin.client.ingest.files.FileOptions;
import nearjoin.client.ingest.files.TextFile;
import nearjoin.common.error.ErrorCode;
import nearjoin.common.error.NearjoinException;
import nearjoin.records.rows.JsonText;
import nearjoin.records.tokens.ValidRecord;
import org.jspecify.annotations.Nullable;

/** JSON that is not one record a line: an array, indented records, or a GeoJSON collection. */
public final class JsonDocumentReader implements EntryReader<ValidRecord> {
  private static final int HEAD_CHARS = 4096;
  private static final Pattern NOT_LINES =
      Pattern.compile(
          "\\s*(\\[|\\{([^\r\n]*[{\\[,])?[ \t]*[\r\n]+\\s*[\"\\]}]|\\{[^\r\n]*\\[[ \t]*[\r\n])");

  private final TextFile file;
  private final JsonParser parser;
  private final JsonOutlines outlines;
  private final JsonRecords records;
  private final FileOptions options;
  private boolean atStart = true;
  private long line = 1;

  JsonDocumentReader(EncodedFile source, JsonRecords records, FileOptions options)
      throws IOException {
    this.options = options;
    this.records = records;
    file = source.open();
    parser = JsonText.FACTORY.createParser(file);
    outlines = new JsonOutlines(source);
  }

  /** Lines are read by another reader, which can go on after a bad one. */
  static boolean isNeededFor(EncodedFile file) throws IOException {
    return NOT_LINES.matcher(file.head(HEAD_CHARS)).lookingAt()
        || JsonOutlines.beginsWithCollection(file);
  }

  public static boolean showsRecords(EncodedFile file) throws IOException {
    return file.head(HEAD_CHARS).contains("\"id\"") || JsonOutlines.beginsWithCollection(file);
  }

  @Override
  public @Nullable Entry<ValidRecord> next() throws IOException {
    try {
      for (JsonToken token = advance(); token != null; token = advance()) {
        String text = recordAt(token);
        atStart = false;
        if (text != null) {
          return new Entry<>(line, text.length(), records.parserOf(text, file, false));
        }
      }
      return null;
    } catch (JsonProcessingException e) {
      // The parser's own message may quote a value.
      JsonLocation place = Objects.requireNonNullElse(e.getLocation(), parser.currentLocation());
      line = place.getLineNr();
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The file is not valid JSON near column %d, or has a field's name twice."
              .formatted(place.getColumnNr()));
    }
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public void close() throws IOException {
    try (outlines) {
      parser.close();
    }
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
      // A member of a collection. Its features are streamed, and all else is passed over.
      boolean features = parser.currentName().equals(GeoJson.FEATURES);
      if (parser.nextToken() != JsonToken.START_ARRAY && features) {
        throw new NearjoinException(
            ErrorCode.BAD_INPUT, "The features of a GeoJSON collection must be an array.");
      } else if (!features) {
        parser.skipChildren();
      }
      return null;
    }
    if (token.isStructEnd() || (token == JsonToken.START_ARRAY && outermost)) {
      return null;
    }
    if (token == JsonToken.START_OBJECT && outermost) {
      JsonOutlines.Outline outline = outlines.next();
      if (outline.isCollection()) {
        return null;
      }
      if (atStart
          && outline.last()
          && !GeoJson.FEATURE.equals(outline.type())
          && !options.csv().allRows()) {
        return onlyRecord(outline);
      }
    }
    return JsonText.ofValue(parser);
  }

  /** A file that is one object is far more often a table in some wrapping than one record. */
  private String onlyRecord(JsonOutlines.Outline outline) throws IOException {
    if (outline.list() != null) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          """
          The file is one object, with a list under '%.40s'. If the list holds the records, save \
          it alone; if the object is one record, add --all-rows."""
              .formatted(outline.list()));
    }
    String text = options.rows().id().numbersRows() ? null : JsonText.ofValue(parser);
    if (text == null || NestedTable.mayBeIn(text)) {
      throw new NearjoinException(
          ErrorCode.BAD_INPUT,
          "The file is one object, which may be a whole table. " + JsonRecords.IF_A_TABLE);
    }
    return text;
  }
}
