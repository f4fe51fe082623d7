package nearjoin.records.spelling;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Respells the values that can be told only as a whole: truth values, shapes, and the numbers and
 * dates that span several words. A glance at the characters spares most values every pattern. Plain
 * ASCII comes here only if {@code WholeValueRules} lets it.
 */
public final class ValueSpelling {
  private static final int LONGEST_NUMBER_OR_DATE = 40;

  /** The only shapes of revision 0. */
  private static final Pattern SHAPE =
      Pattern.compile(
          "(?i)(SRID=[0-9]+;)?(GEOMETRYCOLLECTION|(MULTI)?(POINT|LINESTRING|POLYGON)) ?(Z|M|ZM)? ?"
              + "\\([( A-Z]*+[-+0-9.]++ ++[-+0-9.]");

  private static final Pattern SQL_ARRAY = Pattern.compile("\\{[-0-9.,]++}");
  private static final Pattern EXPONENT =
      Pattern.compile("(?i)[-+]?[0-9]+(\\.[0-9]+E[-+]?|E[-+])[0-9]{1,2}");
  private static final Pattern BARE_FRACTION = Pattern.compile("[-+]?(\\.[0-9]+)");
  private static final String GROUP_MARKS = " '’\u00a0\u202f";
  private static final Pattern GROUPED =
      Pattern.compile("[-+]?([1-9][0-9]{0,2}(?:[" + GROUP_MARKS + "][0-9]{3})+)(?:[.,]([0-9]+))?");

  private ValueSpelling() {}

  /** The text to read instead, or null to read the value as it is. It has no spaces around it. */
  public static @Nullable String respell(char[] text, int from, int to, int revision) {
    char first = text[from];
    char last = text[to - 1];
    int length = to - from;
    if (length <= 5 && ((first | ' ') == 't' || (first | ' ') == 'f')) {
      // Alone, the letter is as likely an initial, a unit or a sex as PostgreSQL's truth value.
      return length == 1 && revision > 0 ? null : truth(new String(text, from, length));
    }
    if (revision > 0 && TextShapes.isShape(text, from, to)) {
      return "";
    }
    if (last == ')') {
      return revision == 0 && SHAPE.matcher(new String(text, from, length)).lookingAt() ? "" : null;
    }
    if (first == '{') {
      String value = new String(text, from, length);
      return SQL_ARRAY.matcher(value).matches() ? value.replace(',', ' ') : null;
    }
    if (length > LONGEST_NUMBER_OR_DATE) {
      return null;
    }
    if (TimeSpelling.mayApply(text, from, to)) {
      return TimeSpelling.respell(new String(text, from, length));
    }
    return WordSpelling.isDigit(last) && mayBeSplitNumber(text, from, to)
        ? number(new String(text, from, length))
        : null;
  }

  private static @Nullable String truth(String value) {
    if (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("t")) {
      return "1";
    }
    return value.equalsIgnoreCase("false") || value.equalsIgnoreCase("f") ? "0" : null;
  }

  private static boolean mayBeSplitNumber(char[] text, int from, int to) {
    boolean split =
        text[from] == '.' || (to - from > 1 && text[from] < '0' && text[from + 1] == '.');
    for (int at = from; at < to; at++) {
      char c = text[at];
      if (c > '9' || c < '+') {
        if (!((c | ' ') == 'e' || GROUP_MARKS.indexOf(c) >= 0)) {
          return false;
        }
        split = true;
      }
    }
    return split;
  }

  private static @Nullable String number(String value) {
    if (value.contains(", ")) {
      // A list, such as a latitude and a longitude.
      return null;
    }
    if (EXPONENT.matcher(value).matches()) {
      return new BigDecimal(value).toPlainString();
    }
    Matcher fraction = BARE_FRACTION.matcher(value);
    if (fraction.matches()) {
      return "0" + fraction.group(1);
    }
    Matcher grouped = GROUPED.matcher(value);
    if (!grouped.matches()) {
      return null;
    }
    String whole = grouped.group(1);
    // "101 102 103" may well be three lots.
    if (grouped.group(2) == null && whole.contains(" ") && !whole.contains(" 0")) {
      return null;
    }
    return whole.replaceAll("[^0-9]", "")
        + (grouped.group(2) == null ? "" : "." + grouped.group(2));
  }
}
