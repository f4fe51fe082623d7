package nearjoin.records.roles;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Divides a value among the roles that its column holds. Those with a shape of their own take their
 * part first, and the rest is cut between a name, an address and a town.
 */
public final class MixedColumn {
  static final Pattern EMAIL = shape("[^\\s,;|<>()@/]{1,64}@[\\p{L}0-9.-]{1,100}\\.\\p{L}{2,24}");

  private static final String DAY =
      String.join(
          "|",
          "[0-9]{4}[-/.][0-9]{1,2}[-/.][0-9]{1,2}",
          "[0-9]{1,2}[-/.][0-9]{1,2}[-/.](?:[0-9]{4}|[0-9]{2})",
          "[0-9]{1,2}\\.?[ -]\\p{L}{3,10}\\.?[ -][12][0-9]{3}",
          "\\p{L}{3,10}\\.? [0-9]{1,2},? [12][0-9]{3}",
          "(?:19|20)[0-9]{2}[01][0-9][0-3][0-9]");

  private static final Pattern DATE = shape(DAY);

  /** From revision 3 on. An era stays with its date, or the year would pass for a day. */
  private static final Pattern DATE_AND_TIME =
      shape(
          "\\p{IsHan}{0,4} ?(?:[0-9]{1,4}|元) ?[年년] ?[0-9]{1,2} ?[月월] ?[0-9]{1,2} ?[日일]?生?",
          "(?:\\p{IsHan}{1,4} ?|[MTSHR]\\.?)[0-9]{1,3}[-/.][0-9]{1,2}[-/.][0-9]{1,2}",
          "(?:19|20)[0-9]{2}[01][0-9][0-3][0-9][0-2][0-9](?:[0-5][0-9]){2}",
          "(?:%s|%s)(?:[-T :][0-9]{1,2}[:.][0-9]{2}[:.][0-9]{2}(?:\\.[0-9]{1,9})?(?: ?[AP]M|Z)?)?"
              .formatted(DAY, "[0-9]{1,2}-?[A-Za-z]{3}-?(?:[12][0-9]{3}|[0-9]{2})"));

  /** Before revision 3. */
  private static final Pattern POSTCODE =
      shape(
          "(?i:[A-Z]{1,2}[0-9][A-Z0-9]? ?[0-9][A-Z]{2})", // Britain
          "(?i:[A-Z][0-9][A-Z] ?[0-9][A-Z][0-9])", // Canada
          "[0-9]{4} ?[A-Z]{2}", // The Netherlands
          "[0-9]{2,5}-[0-9]{3,4}",
          "[0-9]{3} [0-9]{2}",
          "[0-9]{4,6}");

  private static final Pattern PHONE = shape("[+(]{0,2}[0-9](?:[ ().-]{0,3}[0-9]){6,15}");
  private static final Pattern CODE = shape("(?:[A-Z]{1,4}-?)?[0-9](?:[-/.]?[0-9A-Z]){4,30}");

  private static final String FIGURE = "[0-9][0-9,.]{2,20}[0-9]";
  private static final String FACTOR = "[0-9]{1,9}(?:[.,][0-9]{1,3}){0,2}";

  /** A dash with a space after it only parts the price from what comes before. */
  private static final String SIGN = "(?:[-−](?:[A-Z]{0,2}\\p{Sc} ?|[A-Z]{3} ?)?)?";

  /** A single letter multiplies only where it is no flat's, as in 12B, and no name's initial. */
  private static final Pattern AMOUNT =
      shape(
          SIGN
              + FACTOR
              + "\\h?(?iu:thousand|tsd|mio|mn|mln|mrd|mld|bn|mil|(?:mill?i[oa]|mill[oó]n|milh|billion)\\p{L}{0,4}|lakhs?|lacs|crores?|тыс|млн|млрд)",
          SIGN + "(?:" + FACTOR + "\\h?[千万萬億亿천만억]{1,2}){1,3}\\p{L}?",
          SIGN + FACTOR + "(?:\\h?k|[KM]|\\h?[kKmMT](?:\\h?\\p{Sc}|EUR))",
          SIGN + "(?<=\\p{Sc} ?)" + FACTOR + "[mbB]",
          SIGN + "[0-9]{1,3}[.,][0-9]{1,2}\\h?(?:[KmMB]|[Cc]r|[Mm]ill)",
          SIGN + FIGURE + "(?:-(?=[,;|]|$))?");

  /** Before revision 2, a price had neither sign nor multiplier. */
  private static final Pattern EARLIER_AMOUNT = shape(FIGURE);

  /** Between the parts of a line. */
  static final Pattern BREAK = Pattern.compile("[,;|\\n\\t]| [/-] ");

  /** One that a name such as "Roe, Ada" does not have. */
  private static final Pattern STRONG_BREAK = Pattern.compile("[;|\\n\\t]| [/-] ");

  private static final Pattern DIGIT = Pattern.compile("\\p{Nd}");

  /** A looser shape comes later, or it would take a part of a stricter one. */
  private static final List<Map.Entry<ColumnRole, Pattern>> SHAPES =
      List.of(
          Map.entry(ColumnRole.EMAIL, EMAIL),
          Map.entry(ColumnRole.BIRTH_DATE, DATE),
          Map.entry(ColumnRole.DATE, DATE),
          Map.entry(ColumnRole.PHONE, PHONE),
          Map.entry(ColumnRole.POSTCODE, POSTCODE),
          Map.entry(ColumnRole.IDENTIFIER, CODE),
          Map.entry(ColumnRole.PARCEL, CODE),
          Map.entry(ColumnRole.REFERENCE, CODE),
          Map.entry(ColumnRole.PRICE, AMOUNT));

  private MixedColumn() {}

  /** Leaves out a role of which the value has nothing. */
  public static Map<ColumnRole, String> divide(String value, Set<ColumnRole> roles) {
    return divide(value, roles, RoleRevision.THIRD);
  }

  static Map<ColumnRole, String> divide(
      String value, Set<ColumnRole> roles, RoleRevision revision) {
    if (roles.size() == 1) {
      return Map.of(roles.iterator().next(), value);
    }
    Map<ColumnRole, String> parts = new EnumMap<>(ColumnRole.class);
    Set<ColumnRole> left = EnumSet.copyOf(roles);
    String rest = revision == RoleRevision.THIRD ? FieldSpelling.withPlainSigns(value) : value;
    for (Map.Entry<ColumnRole, Pattern> shape : SHAPES) {
      ColumnRole role = shape.getKey();
      MatchResult found = left.remove(role) ? find(shape, rest, roles, revision) : null;
      if (found != null) {
        parts.put(role, found.group());
        rest = rest.substring(0, found.start()) + "," + rest.substring(found.end());
      }
    }
    if (left.size() > 1 && left.remove(ColumnRole.NAME)) {
      int end = endOfName(rest);
      parts.put(ColumnRole.NAME, rest.substring(0, end));
      rest = rest.substring(end);
    }
    if (left.size() > 1 && left.remove(ColumnRole.TOWN)) {
      rest = trimmed(rest);
      int start = lastBreak(rest, rest.length());
      if (!DIGIT.matcher(rest).find(start)) {
        parts.put(ColumnRole.TOWN, rest.substring(start));
        rest = rest.substring(0, start);
      }
    }
    for (ColumnRole role : left) {
      parts.put(role, rest);
    }
    parts.replaceAll(
        (role, part) ->
            role == ColumnRole.PHONE || role == ColumnRole.PRICE ? part : trimmed(part));
    parts.values().removeIf(String::isEmpty);
    return parts;
  }

  private static @Nullable MatchResult find(
      Map.Entry<ColumnRole, Pattern> shape,
      String text,
      Set<ColumnRole> all,
      RoleRevision revision) {
    ColumnRole role = shape.getKey();
    if (revision == RoleRevision.THIRD && role == ColumnRole.POSTCODE) {
      return AddressLine.postcodeIn(text, all);
    } else if (revision == RoleRevision.THIRD && role.isOfADate()) {
      return last(role, DATE_AND_TIME, text, all);
    }
    boolean earlier = revision == RoleRevision.FIRST && role == ColumnRole.PRICE;
    return last(role, earlier ? EARLIER_AMOUNT : shape.getValue(), text, all);
  }

  private static @Nullable MatchResult last(
      ColumnRole role, Pattern shape, String text, Set<ColumnRole> all) {
    // An address may begin with a house number of four digits.
    boolean notFirst = role == ColumnRole.POSTCODE && all.contains(ColumnRole.ADDRESS);
    return shape
        .matcher(text)
        .results()
        .filter(it -> !notFirst || it.start() > 0 || text.startsWith(",", it.end()))
        .reduce((_, later) -> later)
        .orElse(null);
  }

  /** The address begins with the part that has the first digit. */
  private static int endOfName(String text) {
    int digit = first(DIGIT, text);
    return Math.min(first(STRONG_BREAK, text), lastBreak(text, digit));
  }

  private static int first(Pattern pattern, String text) {
    Matcher found = pattern.matcher(text);
    return found.find() ? found.start() : text.length();
  }

  private static int lastBreak(String text, int before) {
    return BREAK
        .matcher(text)
        .region(0, before)
        .results()
        .mapToInt(MatchResult::start)
        .max()
        .orElse(before);
  }

  private static String trimmed(String part) {
    int start = 0;
    int end = part.length();
    while (start < end && isFiller(part.charAt(start))) {
      start++;
    }
    while (start < end && isFiller(part.charAt(end - 1))) {
      end--;
    }
    return part.substring(start, end);
  }

  private static boolean isFiller(char c) {
    return Character.isWhitespace(c) || ",;|/-()<>".indexOf(c) >= 0;
  }

  static Pattern shape(String... forms) {
    return Pattern.compile("(?<![\\p{L}0-9])(?:" + String.join("|", forms) + ")(?![\\p{L}0-9])");
  }
}
