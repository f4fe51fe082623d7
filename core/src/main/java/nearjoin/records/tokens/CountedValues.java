package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Steps through the values of a JSON text that give tokens. */
final class CountedValues implements Closeable {
  private interface Text {
    JsonParser open() throws IOException;
  }

  final JsonParser parser;
  private final Text text;
  private final int recordDepth;
  private final Predicate<String> counts;
  private final MatchSettings settings;

  /** Sought only at the first nested value, which most records lack. */
  private @Nullable JsonShapes shapes;

  private CountedValues(
      Text text, int recordDepth, Predicate<String> counts, MatchSettings settings)
      throws IOException {
    this.text = text;
    this.recordDepth = recordDepth;
    this.counts = counts;
    this.settings = settings;
    parser = text.open();
  }

  static CountedValues ofRecord(byte[] fields, Predicate<String> counts, MatchSettings settings)
      throws IOException {
    return new CountedValues(() -> Fields.parser(fields), 1, counts, settings);
  }

  /** JSON that a table kept as text, all of which lies under one field. */
  static CountedValues ofCell(char[] text, int from, int to, MatchSettings settings)
      throws IOException {
    return new CountedValues(() -> Fields.parser(text, from, to), 0, _ -> true, settings);
  }

  /** Moves the parser to the next such value, if there is one. */
  boolean next() throws IOException {
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        boolean top = parser.getParsingContext().getNestingDepth() == recordDepth;
        token = parser.nextToken();
        if (top ? !counts.test(name) : isOfGeoJson(name, token)) {
          parser.skipChildren();
          continue;
        }
      }
      if (token.isScalarValue() && token != JsonToken.VALUE_NULL && !isInShape()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  /** The members of a GeoJSON geometry. An outline's corners would outweigh all else. */
  private boolean isOfGeoJson(String name, JsonToken value) throws IOException {
    return settings.values() == Values.CANONICAL
        && (name.equals("coordinates")
            ? value == JsonToken.START_ARRAY
            : name.equals("type") && JsonShapes.GEOJSON_TYPES.contains(parser.getText()));
  }

  private boolean isInShape() throws IOException {
    if (settings.revision() == 0
        || settings.values() != Values.CANONICAL
        || parser.getParsingContext().getNestingDepth() == recordDepth) {
      return false;
    }
    if (shapes == null) {
      try (JsonParser ahead = text.open()) {
        shapes = new JsonShapes(ahead, recordDepth);
      }
    }
    return shapes.contain(parser);
  }
}
