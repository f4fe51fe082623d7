package nearjoin.results.query;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a spreadsheet from running text as a formula, by an apostrophe before each place where one
 * could begin. Quotes do not help: a spreadsheet that splits lines at another separator than the
 * comma cuts right through them. Apostrophes that are there already count, so that no two texts
 * become one.
 */
public final class FormulaGuard {
  /** The marks at which a spreadsheet may split, besides spaces and control characters. */
  private static final String MARKS = ",;:|";

  private static final String SEPARATOR = "[" + MARKS + " \\p{Cntrl}]";

  /** What a spreadsheet may drop from the start of a cell. */
  private static final String PADDING = "['\"\\s\\p{Z}\\p{Cf}]";

  private static final String EQUALS = "[=\uFF1D]";
  private static final String OTHER_SIGN = "[-+@\uFF0B\uFF0D\uFF20]";

  /** After a sign other than {@code =}, a name or a number alone can call nothing. */
  private static final String NAME = "[\\p{L}\\p{N}_.-]*+";

  private static final String NUMBER = "[0-9.]++";
  private static final String CELL = "[A-Za-z]{1,3}[0-9]{1,7}";

  /** Such as {@code 12-34} or {@code A1}, which after a sign would be shown as another number. */
  private static final String SUM =
      "(?!%1$s$)-*+(%1$s|%2$s)(-++(%1$s|%2$s))*+".formatted(NUMBER, CELL);

  /** Real ids such as {@code -Xk2_9} are left alone. */
  private static final Pattern AT_START =
      Pattern.compile("%s*+(%s|%s((?!%s$)|%s$))".formatted(PADDING, EQUALS, OTHER_SIGN, NAME, SUM));

  /**
   * A whole stretch of separators and padding that has a separator and ends at a sign. Prose such
   * as {@code Smith - Jones} is left alone.
   */
  private static final Pattern WITHIN =
      Pattern.compile(
          "(?<![%1$s%2$s])(?! %4$s%5$s( |\\z))[%2$s&&[^%1$s]]*+%1$s[%1$s%2$s]*+(?=%3$s|%4$s)"
              .formatted(SEPARATOR, PADDING, EQUALS, OTHER_SIGN, NAME));

  private FormulaGuard() {}

  /** Changes only text that could be run. What it changes starts with an apostrophe. */
  public static String sparingly(String text) {
    String guarded = within(text);
    return AT_START.matcher(text).lookingAt() || !guarded.equals(text) ? "'" + guarded : text;
  }

  /** As the exports of 0.6.0 were guarded. People keep labels that they made from those. */
  private static String thoroughly(String text) {
    boolean plain = text.isEmpty() || Character.isLetterOrDigit(text.codePointAt(0));
    return plain ? within(text) : "'" + within(text);
  }

  /** The text that was guarded to give this cell, or else the cell. */
  public static String undone(String cell) {
    if (!cell.startsWith("'")) {
      return cell;
    }
    String text =
        WITHIN
            .matcher(cell.substring(1))
            .replaceAll(it -> Matcher.quoteReplacement(it.group().replaceFirst("'\\z", "")));
    return sparingly(text).equals(cell) || thoroughly(text).equals(cell) ? text : cell;
  }

  static boolean isSeparatingMark(byte character) {
    return MARKS.indexOf(character) >= 0;
  }

  private static String within(String text) {
    return WITHIN.matcher(text).replaceAll("$0'");
  }
}
