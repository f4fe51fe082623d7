package nearjoin.records.tokens;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The shapes of steps 1 and 2 of the {@link NaiveTokeniser}. */
final class NaiveShapes {
  private static final String NAME =
      "((Multi)?(Point|LineString|Polygon|Curve|Surface)|GeometryCollection|GeomCollection|MultiGeometry"
          + "|CircularString|CompoundCurve|CurvePolygon|LinearRing|PolyhedralSurface|TIN|Triangle)";
  private static final String CORNERS = "(?=[-+\\d.,;()\\[\\]{} \\t\\r\\n]+$)";
  private static final List<Pattern> SHAPES =
      List.of(
              "(SRID=\\d+;|<[^>\\s]+>\\s+)?NAME\\s*Z?M?\\s*(EMPTY|\\([(\\sA-Z]*[-+\\d.][-+\\d.E]*\\s+[-+\\d.].*\\))",
              "BOX([23]D)?\\([-+\\d.E]+ [-+\\d.E ]+,[-+\\d.E ]+\\)",
              "(<\\?xml[^>]*>\\s*)?<(\\w+:)?NAME[\\s>].*>",
              "(MDSYS\\.)?SDO_GEOMETRY\\s*\\(.*\\)",
              "\\{('type': 'NAME', )?'(coordinates|rings|paths)': [\\[(].*}",
              "(\\\\x|0x)?(?=01..0[037B]00.0|00.000000[1-7]|....00000[12]|475000|000[01].{72}7C)[0-9A-F]{42,}",
              "AQ[EIMQUYC]AA[A-Z\\d+/]{23,}={0,2}",
              CORNERS + "(?>.*?\\.\\d{4}){6}.*",
              CORNERS + "[(\\[{]\\s*[(\\[{](?>.*?\\.\\d){6}.*")
          .stream()
          .map(form -> Pattern.compile("(?is)" + form.replace("NAME", NAME)))
          .toList();

  /** A JSON value, with its name if it is a member. */
  record Node(String name, JsonToken token, String text, List<Node> parts) {
    List<String> counted() {
      if (token.isScalarValue()) {
        return token == JsonToken.VALUE_NULL || isType() ? List.of() : List.of(text);
      }
      boolean corners =
          parts.size() >= 3
              && parts.stream().allMatch(Node::isPosition)
              && has(position -> position.has(Node::isFraction));
      if (isOutline() || (isArray() && (corners || name.equals("coordinates")))) {
        return List.of();
      }
      boolean geometry =
          has(it -> it.isType() || it.isOutline() || it.name.equals("spatialReference"))
              || (has(it -> it.name.equals("x") && it.isFraction())
                  && has(it -> it.name.equals("y") && it.isFraction()));
      String members = "bbox|crs|arcs|spatialReference|has[ZM]|[xyzm](min|max)?";
      return parts.stream()
          .filter(it -> !(geometry && it.name.matches(members)))
          .flatMap(it -> it.counted().stream())
          .toList();
    }

    private boolean isType() {
      return name.equals("type")
          && text.matches("(Multi)?(Point|LineString|Polygon)|GeometryCollection");
    }

    private boolean isOutline() {
      return name.matches("rings|paths|points|curveRings|curvePaths")
          && isArray()
          && !parts.isEmpty()
          && parts.getFirst().isArray();
    }

    private boolean isPosition() {
      String axes = isArray() ? "" : "(?i)[xyzm]|lat|lng|lon|latitude|longitude";
      return parts.size() >= 2
          && parts.size() <= 4
          && parts.stream().allMatch(it -> it.token.isNumeric() && it.name.matches(axes));
    }

    private boolean isArray() {
      return token == JsonToken.START_ARRAY;
    }

    private boolean isFraction() {
      return token == JsonToken.VALUE_NUMBER_FLOAT;
    }

    private boolean has(Predicate<Node> test) {
      return parts.stream().anyMatch(test);
    }
  }

  private NaiveShapes() {}

  static boolean isShape(String value) {
    return SHAPES.stream().anyMatch(shape -> shape.matcher(value).matches());
  }

  /** The value at which the parser stands. */
  static Node read(JsonParser parser) throws IOException {
    String name = parser.currentName() == null ? "" : parser.currentName();
    Node node = new Node(name, parser.currentToken(), parser.getText(), new ArrayList<>());
    while (node.token.isStructStart() && !parser.nextValue().isStructEnd()) {
      node.parts.add(read(parser));
    }
    return node;
  }
}
