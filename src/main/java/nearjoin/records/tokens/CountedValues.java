package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Set;
import java.util.function.Predicate;

/** Steps through the values of a JSON text that give tokens. */
final class CountedValues {
  private static final Set<String> SHAPES =
      Set.of(
          "Point",
          "MultiPoint",
          "LineString",
          "MultiLineString",
          "Polygon",
          "MultiPolygon",
          "GeometryCollection");

  private final JsonParser parser;
  private final int recordDepth;
  private final Predicate<String> counts;
  private final boolean withoutShapes;

  private CountedValues(
      JsonParser parser, int recordDepth, Predicate<String> counts, boolean withoutShapes) {
    this.parser = parser;
    this.recordDepth = recordDepth;
    this.counts = counts;
    this.withoutShapes = withoutShapes;
  }

  static CountedValues ofRecord(JsonParser parser, Predicate<String> counts, Values values) {
    return new CountedValues(parser, 1, counts, values == Values.CANONICAL);
  }

  /** JSON that a table kept as text, all of which lies under one field. */
  static CountedValues ofCell(JsonParser parser) {
    return new CountedValues(parser, 0, _ -> true, true);
  }

  /** Moves the parser to the next such value, if there is one. */
  boolean next() throws IOException {
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        boolean top = parser.getParsingContext().getNestingDepth() == recordDepth;
        token = parser.nextToken();
        if (top ? !counts.test(name) : withoutShapes && isShape(name, token)) {
          parser.skipChildren();
          continue;
        }
      }
      if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
        return true;
      }
    }
    return false;
  }

  /** The members of a GeoJSON geometry. An outline's corners would outweigh all else. */
  private boolean isShape(String name, JsonToken value) throws IOException {
    return name.equals("coordinates")
        ? value == JsonToken.START_ARRAY
        : name.equals("type") && SHAPES.contains(parser.getText());
  }
}
