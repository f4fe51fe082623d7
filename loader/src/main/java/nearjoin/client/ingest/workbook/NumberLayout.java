package nearjoin.client.ingest.workbook;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import nearjoin.records.roles.Currencies;

/**
 * How a format writes a number. A code keeps its letters, signs and leading zeros. An amount loses
 * its groups and currency, which differ by country, but keeps a unit.
 */
final class NumberLayout {
  /** Groups that are spelt out, as in {@code # ##0}. A code's first place is a 0. */
  private static final Pattern GROUPS =
      Pattern.compile("[#?]+( [#?]{2,3})* [#?]{2}[#?0](\\.[0#?]*)?");

  /** Groups by commas, fractions and exponents. A comma after the last group would scale. */
  private static final Pattern QUANTITY =
      Pattern.compile("[0#?]+(,[0#?]+)+(\\.[0#?]*)?|[0#? ]+/[0#?x]+|[0#?.]+E[0#]+");

  private static final Pattern UNIT = Pattern.compile("[\\p{L}\\p{So}%‰]");

  private static final Pattern GROUP_MARK = Pattern.compile("[\\h'’,.]");

  private static final Pattern ONLY_MONEY =
      Pattern.compile("\\P{L}*(Rp|Rs|[Kk]r|[Ss]Fr|KSh|Kshs|Euro)\\P{L}*");

  /** The pieces up to the decimal point, from the first digit's place on. */
  private final List<String> whole;

  private final String prefix;
  private final String suffix;
  private final int decimals;
  private final boolean isPercentage;
  private final boolean hasDigits;

  NumberLayout(List<String> written) {
    List<String> pieces =
        written.stream().map(it -> isGeneral(it) || it.equals("@") ? "0" : it).toList();
    int[] places =
        IntStream.range(0, pieces.size()).filter(at -> isPlace(pieces.get(at))).toArray();
    hasDigits = places.length > 0;
    int from = hasDigits ? places[0] : 0;
    int to = hasDigits ? places[places.length - 1] + 1 : 0;
    // The point of .00 is a decimal one, but not that of No.00.
    if (from > 0
        && pieces.get(from - 1).equals(".")
        && (from == 1 || !pieces.get(from - 2).matches("\\p{L}"))) {
      from--;
    }
    // The 16 of ??/16 is a denominator, and no text after the number.
    if (hasDigits
        && String.join("", pieces.subList(to - 1, pieces.size())).matches("(?s)[?#]/[1-9].*")) {
      do {
        to++;
      } while (to < pieces.size() && pieces.get(to).matches("[1-9]"));
    }
    List<String> body = pieces.subList(from, to);
    String shape = body.stream().map(NumberLayout::shapeOf).collect(joining());
    String before = literals(pieces.subList(0, from));
    String after = literals(pieces.subList(to, pieces.size()));

    isPercentage = pieces.contains("%");
    decimals =
        shape.matches("[^.E]*\\.[0#?]*") ? shape.replaceFirst("[^.]*\\.(0*).*", "$1").length() : 0;
    boolean isGrouped = GROUPS.matcher(shape).matches();
    boolean isScaled = to < pieces.size() && pieces.get(to).equals(",");
    boolean hasCurrencySign =
        pieces.stream().anyMatch(it -> it.matches("\\[\\$[^-\\]].*"))
            || (before + after).matches("(?s).*\\p{Sc}.*");
    boolean isAmount =
        isGrouped
            || isScaled
            || hasCurrencySign
            || (!shape.startsWith("00")
                && (isCurrencyBefore(before, decimals) || isCurrencyAfter(after)));
    boolean isCode =
        hasDigits && !isAmount && !isPercentage && shape.matches("[0#? x]*(\\.[0#?]*)?");
    int point = body.contains(".") ? body.indexOf(".") : body.size();
    whole = isCode && point > 0 ? body.subList(0, point) : List.of("0");
    boolean keepsText =
        isCode
            || ((isGrouped || QUANTITY.matcher(shape).matches())
                && !isScaled
                && !hasCurrencySign
                && !isPercentage
                && isUnit(before, after));
    prefix = keepsText ? before : "";
    suffix = keepsText ? after : isPercentage ? "%" : "";
  }

  static boolean isGeneral(String piece) {
    return piece.matches("(?i)General|Standard");
  }

  boolean hasDigits() {
    return hasDigits;
  }

  /** The text that is kept around the digits, without its spaces. */
  String label() {
    return (prefix + suffix).replace(" ", "");
  }

  String textOf(BigDecimal value) {
    BigDecimal size = isPercentage ? value.abs().movePointRight(2) : value.abs();
    String digits = size.setScale(Math.max(decimals, size.scale())).toPlainString();
    int point = digits.contains(".") ? digits.indexOf('.') : digits.length();
    // A fraction under a format without one is no code of that format.
    boolean fits = point == digits.length() || decimals > 0;
    String text = fits ? filled(digits.substring(0, point)) + digits.substring(point) : digits;
    String sign = value.signum() < 0 && !prefix.startsWith("-") ? "-" : "";
    return sign + (prefix + text + suffix).strip();
  }

  /** Fills the places from the right, and the first of them takes all digits that are left. */
  private String filled(String digits) {
    var text = new StringBuilder();
    int left = digits.length();
    for (int at = whole.size() - 1; at >= 0; at--) {
      String piece = whole.get(at);
      if (isPlace(piece)) {
        int from = at == 0 ? 0 : Math.max(0, left - 1);
        text.insert(0, left == 0 && piece.equals("0") ? "0" : digits.substring(from, left));
        left = from;
      } else {
        text.insert(0, literal(piece));
      }
    }
    return text.toString();
  }

  private static boolean isPlace(String piece) {
    return piece.equals("0") || piece.equals("#") || piece.equals("?");
  }

  /** Itself if it has a meaning in a number, a space for a mark between groups, and else x. */
  private static String shapeOf(String piece) {
    if (piece.matches("[0#?.,/]")) {
      return piece;
    } else if (piece.matches("(?i)E[-+]")) {
      return "E";
    }
    return GROUP_MARK.matcher(literal(piece)).matches() ? " " : "x";
  }

  /** Around a number that is no code, any currency's letters are money. */
  private static boolean isUnit(String before, String after) {
    return UNIT.matcher(before + after).find()
        && !Currencies.isSymbol(before.replaceAll("[-+(]", ""))
        && !isCurrencyAfter(after.replaceAll("[-+),]", ""));
  }

  /** Codes begin with such letters too, as RM 101 and Lt. 7 do, so most need cents to be money. */
  private static boolean isCurrencyBefore(String text, int decimals) {
    return (decimals == 2 || decimals == 3 || ONLY_MONEY.matcher(text).matches())
        && Currencies.isSymbol(text);
  }

  /** One Latin letter there is a unit, a multiplier or a part of a code. */
  private static boolean isCurrencyAfter(String text) {
    return !text.matches("\\P{L}*[A-Za-z]\\P{L}*") && Currencies.isSymbol(text);
  }

  private static String literals(List<String> pieces) {
    return pieces.stream().map(NumberLayout::literal).collect(joining());
  }

  private static String literal(String piece) {
    return switch (piece.charAt(0)) {
      case '"' -> piece.replace("\"", "");
      case '\\' -> piece.substring(1);
      case '[', '_', '*' -> "";
      default -> piece;
    };
  }
}
