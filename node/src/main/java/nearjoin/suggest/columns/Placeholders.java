package nearjoin.suggest.columns;

import java.util.Set;
import java.util.regex.Pattern;
import nearjoin.records.roles.Latin;

/**
 * The only values that may leave an office as placeholders. Rules reach every node for good, and a
 * value that many records share can still be one owner's, or one family's.
 */
final class Placeholders {
  private static final Pattern ONE_DIGIT = Pattern.compile("0?([0-9])\\1{3,}");
  private static final Pattern COUNTED_DIGITS = Pattern.compile("0?123456(7(8(90?)?)?)?");
  private static final Pattern PHONE_OF_ONE_DIGIT = Pattern.compile("[0-9]{1,4}([0-9])\\1{8,}");

  /** With stock phrases, they make addresses such as {@code none@email.com}. */
  private static final Set<String> MAIL_WORDS =
      Set.of(
          "NO", "MAIL", "EMAIL", "NOMAIL", "NOEMAIL", "NOREPLY", "NOBODY", "NOWHERE", "EXAMPLE",
          "TEST");

  /** The first and last days of common programs' calendars, and of centuries. */
  private static final Set<String> DAYS =
      Set.of(
          "0001-01-01",
          "1753-01-01",
          "1800-01-01",
          "1899-12-30",
          "1899-12-31",
          "1900-01-01",
          "1901-01-01",
          "1904-01-01",
          "1970-01-01",
          "2000-01-01",
          "9999-12-31");

  private Placeholders() {}

  /** How likely it is that a stock value is somebody's real one. */
  enum Doubt {
    NONE,
    /** Such as the surname Null, or 99999. */
    RARELY_REAL,
    /** Such as the given name Na, or the postcode 2222. */
    OFTEN_REAL
  }

  /** Takes a stock value as it is written. */
  static Doubt doubtOf(String value) {
    String plain = plain(value);
    if (value.contains("/") || plain.matches("0+|[0-9]{7,}")) {
      return Doubt.NONE;
    } else if (Words.RARE_NAMES.contains(plain) || plain.matches("9{5,}")) {
      return Doubt.RARELY_REAL;
    }
    return Words.COMMON_NAMES.contains(plain) || ONE_DIGIT.matcher(plain).matches()
        ? Doubt.OFTEN_REAL
        : Doubt.NONE;
  }

  /** Whether it looks like a placeholder in any column, such as "unknown" or 99999. */
  static boolean isStock(String value) {
    String plain = plain(value);
    return Words.PLACEHOLDERS.contains(plain) || ONE_DIGIT.matcher(plain).matches();
  }

  /** Also those that are one only if far too many records have them, such as 1970-01-01. */
  static boolean isWellKnown(String value) {
    return isStock(value)
        || DAYS.contains(value)
        || COUNTED_DIGITS.matcher(plain(value)).matches()
        || PHONE_OF_ONE_DIGIT.matcher(plain(value)).matches()
        || isNobodysAddress(value);
  }

  private static boolean isNobodysAddress(String value) {
    int topLevel = value.lastIndexOf('.');
    return value.contains("@")
        && topLevel > value.indexOf('@')
        && Latin.words(value.substring(0, topLevel)).stream()
            .allMatch(word -> isStock(word) || MAIL_WORDS.contains(word));
  }

  private static String plain(String value) {
    return String.join("", Latin.words(value));
  }
}
