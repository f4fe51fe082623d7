package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /** The values that one stands for: those in it if it is a JSON array or object, else itself. */
  static List<String> in(String value) {
    String bare = value.trim();
    if (bare.isEmpty()
        || !ValueScanner.isBracketed(bare.charAt(0), bare.charAt(bare.length() - 1))
        || !Fields.isJson(bare.toCharArray(), 0, bare.length())) {
      return List.of(value);
    }
    List<String> inner = new ArrayList<>();
    try (var values = ofCell(bare.toCharArray(), 0, bare.length(), MatchSettings.DEFAULT)) {
      while (values.next()) {
        inner.add(values.parser.getText());
      }
    } catch (IOException e) {
      throw Fields.damaged();
    }
    return inner;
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
