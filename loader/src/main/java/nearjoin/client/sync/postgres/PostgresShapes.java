package nearjoin.client.sync.postgres;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * PostgreSQL's own shapes as well-known text. Its own text for them is only numbers in brackets,
 * which nothing would tell from words.
 */
final class PostgresShapes {
  static final Set<String> TYPES = Set.of("point", "lseg", "path", "box", "polygon", "circle");

  private static final Pattern PAIR = Pattern.compile("\\(([^(),]+),([^(),]+)\\)");

  private PostgresShapes() {}

  static String toWkt(String type, String text) {
    if (text.contains("NaN") || text.contains("Infinity")) {
      return text;
    }
    List<MatchResult> pairs = PAIR.matcher(text).results().toList();
    String x = pairs.getFirst().group(1);
    String y = pairs.getFirst().group(2);
    String points =
        pairs.stream()
            .map(pair -> pair.group(1) + " " + pair.group(2))
            .collect(Collectors.joining(","));
    String ring = points + "," + x + " " + y;
    return switch (type) {
      case "point" -> "POINT(" + points + ")";
      case "polygon" -> "POLYGON((" + ring + "))";
      case "box" ->
          "POLYGON((%1$s %2$s,%3$s %2$s,%3$s %4$s,%1$s %4$s,%1$s %2$s))"
              .formatted(x, y, pairs.getLast().group(1), pairs.getLast().group(2));
      case "circle" -> circle(x, y, text.substring(pairs.getFirst().end() + 1, text.length() - 1));
      // Square brackets mark an open path.
      default -> "LINESTRING(" + (text.startsWith("[") ? points : ring) + ")";
    };
  }

  /** An arc that ends where it began is a full circle through its middle point. */
  private static String circle(String x, String y, String radius) {
    BigDecimal centre = new BigDecimal(x);
    return "CIRCULARSTRING(%2$s %1$s,%3$s %1$s,%2$s %1$s)"
        .formatted(
            y,
            centre.subtract(new BigDecimal(radius)).toPlainString(),
            centre.add(new BigDecimal(radius)).toPlainString());
  }
}
