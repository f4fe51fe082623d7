package nearjoin.records.spelling;

import java.nio.CharBuffer;
import java.util.regex.Pattern;

/**
 * Tells the values that are a geometry written as text. An outline's corners would outweigh all
 * else in its record, so that two flats in one building would match.
 */
public final class TextShapes {
  private static final String NAME =
      "((MULTI)?(POINT|LINESTRING|POLYGON|CURVE|SURFACE)|GEOM(ETRY)?COLLECTION|MULTIGEOMETRY"
          + "|CIRCULARSTRING|COMPOUNDCURVE|CURVEPOLYGON|LINEARRING|POLYHEDRALSURFACE|TIN|TRIANGLE)";

  private static final Pattern NAMED =
      anyOf(
          // Well-known text, with the reference system as PostGIS or GeoSPARQL writes it.
          "(SRID=\\d+;|<[^>\\s]++>\\s++)?"
              + NAME
              + "\\s*+Z?M?\\s*+(EMPTY|\\([(\\sA-Z]*+[-+\\d.][-+\\d.E]*+\\s++[-+\\d.].*\\))",
          "BOX([23]D)?\\([-+\\d.E]++ [-+\\d.E ]++,[-+\\d.E ]++\\)",
          // GML and KML.
          "(<\\?xml[^>]*+>\\s*+)?<(\\w++:)?" + NAME + "[\\s>].*>",
          "(MDSYS\\.)?SDO_GEOMETRY\\s*+\\(.*\\)",
          // GeoJSON and Esri's JSON, as Python prints them.
          "\\{('type': '" + NAME + "', )?'(coordinates|rings|paths)': [\\[(].*}");

  /** No shorter than a point, since an identifier of 18 digits may begin like these. */
  private static final Pattern BINARY =
      anyOf(
          "(\\\\x|0x)?(?=\\p{XDigit}{42,}+\\z)("
              // Well-known binary, in each byte order.
              + "01..0[037B]00.0|00.000000[1-7]"
              // MySQL and SQL Server, which begin with the reference system.
              + "|....00000[12]"
              // GeoPackage and SpatiaLite.
              + "|475000|000[01].{72}7C).*",
          // Well-known binary in Base64.
          "AQ[EIMQUYC]AA[A-Z\\d+/]{23,}+={0,2}");

  private static final Pattern BRACKETS = Pattern.compile("[(\\[{]\\s*+[(\\[{]");
  private static final Pattern FRACTION = Pattern.compile("\\.\\d");
  private static final Pattern FINE_FRACTION = Pattern.compile("\\.\\d{4}");
  public static final int CORNERS_NUMBERS = 6;
  public static final int SHORTEST_BINARY = 28;
  private static final int SHORTEST_LIST = 2 + 2 * CORNERS_NUMBERS;

  private TextShapes() {}

  /** The value has no spaces around it. A glance at its ends spares most values every pattern. */
  public static boolean isShape(char[] text, int from, int to) {
    int length = to - from;
    if (length < "TINEMPTY".length()) {
      return false;
    }
    char first = text[from];
    char last = text[to - 1];
    boolean closed = last == ')' || last == '>' || last == '}';
    boolean mayBeEmpty = (last | ' ') == 'y' && (text[to - 3] | ' ') == 'p';
    return (first > '9' && (closed || mayBeEmpty) && matches(NAMED, text, from, to))
        || (length >= SHORTEST_BINARY
            && hasNoSpace(text, from, from + SHORTEST_BINARY)
            && matches(BINARY, text, from, to))
        || (length >= SHORTEST_LIST && isListOfCorners(text, from, to));
  }

  /** Bare numbers may be amounts or lots, so brackets or their decimals must say otherwise. */
  private static boolean isListOfCorners(char[] text, int from, int to) {
    int points = 0;
    for (int at = from; at < to; at++) {
      switch (text[at]) {
        case '.' -> points++;
        case ',', '-', '+', ';', '(', ')', '[', ']', '{', '}', ' ', '\t', '\r', '\n' -> {}
        default -> {
          if (!WordSpelling.isDigit(text[at])) {
            return false;
          }
        }
      }
    }
    if (points < CORNERS_NUMBERS) {
      return false;
    }
    CharBuffer value = CharBuffer.wrap(text, from, to - from);
    Pattern fraction = BRACKETS.matcher(value).lookingAt() ? FRACTION : FINE_FRACTION;
    return fraction.matcher(value).results().limit(CORNERS_NUMBERS).count() == CORNERS_NUMBERS;
  }

  private static boolean hasNoSpace(char[] text, int from, int to) {
    int at = from;
    while (at < to && text[at] != ' ') {
      at++;
    }
    return at == to;
  }

  private static boolean matches(Pattern pattern, char[] text, int from, int to) {
    return pattern.matcher(CharBuffer.wrap(text, from, to - from)).matches();
  }

  private static Pattern anyOf(String... forms) {
    return Pattern.compile(String.join("|", forms), Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }
}
