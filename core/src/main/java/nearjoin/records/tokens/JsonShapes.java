package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * The places in a JSON text that describe a geometry. They are found in a pass of their own, since
 * the member that shows an object to be one may come last.
 */
final class JsonShapes {
  static final Set<String> GEOJSON_TYPES =
      Set.of(
          "Point",
          "MultiPoint",
          "LineString",
          "MultiLineString",
          "Polygon",
          "MultiPolygon",
          "GeometryCollection");

  private static final Set<String> ESRI_LISTS =
      Set.of("rings", "paths", "points", "curveRings", "curvePaths");

  /** Of GeoJSON, TopoJSON and Esri's JSON. They count as nothing only within a geometry. */
  private static final Set<String> OTHER_MEMBERS =
      Set.of(
          ("bbox crs arcs spatialReference hasZ hasM x y z m"
                  + " xmin ymin zmin mmin xmax ymax zmax mmax")
              .split(" "));

  private static final Set<String> AXES =
      Set.of("x", "y", "z", "m", "lat", "lng", "lon", "latitude", "longitude");

  private static final int FEWEST_CORNERS = 3;

  private enum Kind {
    NUMBER,
    POSITION,
    /** An array that begins with an array. */
    LISTS,
    GEOJSON_TYPE,
    OTHER
  }

  /** One value, from the offset of its first token to that of its last. */
  private record Value(Kind kind, boolean hasFraction, int first, int last) {}

  private final JsonParser parser;
  private final int recordDepth;
  private final BitSet offsets = new BitSet();

  /**
   * Reads the whole text.
   *
   * @param recordDepth 1 if the outermost object is a record, which is never a geometry; else 0
   */
  JsonShapes(JsonParser parser, int recordDepth) throws IOException {
    this.parser = parser;
    this.recordDepth = recordDepth;
    parser.nextToken();
    var _ = read();
  }

  /** Whether another parser of the same text stands within a geometry. */
  boolean contain(JsonParser other) {
    return !offsets.isEmpty() && offsets.get(offsetOf(other));
  }

  private Value read() throws IOException {
    JsonToken token = parser.currentToken();
    int first = offsetOf(parser);
    if (token == JsonToken.START_ARRAY) {
      return readArray(first);
    } else if (token == JsonToken.START_OBJECT) {
      return readObject(first);
    } else if (token.isNumeric()) {
      return new Value(Kind.NUMBER, token == JsonToken.VALUE_NUMBER_FLOAT, first, first);
    }
    boolean isType =
        "type".equals(parser.currentName()) && GEOJSON_TYPES.contains(parser.getText());
    return new Value(isType ? Kind.GEOJSON_TYPE : Kind.OTHER, false, first, first);
  }

  private Value readArray(int first) throws IOException {
    boolean lists = parser.nextToken() == JsonToken.START_ARRAY;
    int size = 0;
    int numbers = 0;
    int positions = 0;
    boolean hasFraction = false;
    for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
      Value item = read();
      size++;
      numbers += item.kind == Kind.NUMBER ? 1 : 0;
      positions += item.kind == Kind.POSITION ? 1 : 0;
      hasFraction |= item.hasFraction;
    }
    Kind kind = isPosition(size, numbers) ? Kind.POSITION : lists ? Kind.LISTS : Kind.OTHER;
    Value array = new Value(kind, hasFraction, first, offsetOf(parser));
    if (size >= FEWEST_CORNERS && positions == size && hasFraction) {
      mark(array);
    }
    return array;
  }

  private Value readObject(int first) throws IOException {
    boolean isRecord = parser.getParsingContext().getNestingDepth() == recordDepth;
    Map<String, Value> known = new HashMap<>();
    int size = 0;
    int axes = 0;
    boolean hasFraction = false;
    boolean isGeometry = false;
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      parser.nextToken();
      Value value = read();
      size++;
      axes += value.kind == Kind.NUMBER && AXES.contains(name.toLowerCase(Locale.ROOT)) ? 1 : 0;
      hasFraction |= value.hasFraction;
      boolean isOutline = ESRI_LISTS.contains(name) && value.kind == Kind.LISTS;
      isGeometry |= isOutline || value.kind == Kind.GEOJSON_TYPE || name.equals("spatialReference");
      if (isOutline || OTHER_MEMBERS.contains(name)) {
        known.put(name, value);
      }
    }
    if (!isRecord && (isGeometry || (hasFraction(known, "x") && hasFraction(known, "y")))) {
      known.values().forEach(this::mark);
    }
    Kind kind = isPosition(size, axes) ? Kind.POSITION : Kind.OTHER;
    return new Value(kind, hasFraction, first, offsetOf(parser));
  }

  private void mark(Value value) {
    offsets.set(value.first, value.last + 1);
  }

  private static boolean isPosition(int size, int numbers) {
    return numbers == size && size >= 2 && size <= 4;
  }

  private static boolean hasFraction(Map<String, Value> members, String name) {
    Value value = members.get(name);
    return value != null && value.kind == Kind.NUMBER && value.hasFraction;
  }

  /** A parser counts either bytes or characters, and gives -1 for the other. */
  private static int offsetOf(JsonParser parser) {
    JsonLocation place = parser.currentTokenLocation();
    return (int) Math.max(place.getByteOffset(), place.getCharOffset());
  }
}
