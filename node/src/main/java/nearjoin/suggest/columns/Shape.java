package nearjoin.suggest.columns;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import nearjoin.records.roles.ColumnRole;
import nearjoin.records.roles.DateForm;
import nearjoin.records.roles.DateOrder;
import nearjoin.records.roles.Latin;
import nearjoin.records.roles.MixedColumn;
import nearjoin.records.roles.NormalForms;

/** Something that a value can look like. */
enum Shape {
  DATE,
  DAY_FIRST,
  MONTH_FIRST,
  EMAIL,
  /** Written as only phone numbers are. */
  PHONE,
  POSTCODE,
  /** Six digits or more, and no word. */
  CODE,
  NUMBER,
  HOUSE_NUMBER,
  ROUND_AMOUNT,
  TWO_NUMBERS,
  MORE_NUMBERS,
  /** Words and no number. */
  TEXT,
  SEVERAL_WORDS,
  KNOWN_NAME,
  STREET_WORD,
  /** Words, and a number that is no postcode. */
  NUMBERED_TEXT,
  WITH_DATE,
  WITH_PHONE,
  WITH_CODE,
  WITH_POSTCODE,
  WITH_TOWN,
  WITH_NAME;

  private static final Pattern PHONE_STYLE =
      Pattern.compile(
          "(?:\\+|\\(|0)[0-9 ()./-]{8,22}|(?:1[ .-])?[0-9]{3}[ .-][0-9]{3}[ .-][0-9]{4}");
  private static final Pattern PLAIN_NUMBER = Pattern.compile("[\\p{Sc} ]*[0-9][0-9., ']*\\p{Sc}?");
  private static final Pattern HOUSE = Pattern.compile("[1-9][0-9]{0,3} ?[A-Za-z]?");
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern WORD = Pattern.compile("\\p{L}{3,}");

  static Set<Shape> allOf(String value) {
    Set<Shape> shapes = EnumSet.noneOf(Shape.class);
    String rest = take(ColumnRole.EMAIL, value, EMAIL, shapes, _ -> true);
    Optional<String> date = dateIn(rest);
    if (date.isPresent()) {
      List<Long> numbers =
          DIGITS.matcher(date.get()).results().map(it -> Long.valueOf(it.group())).toList();
      boolean yearLast = numbers.size() == 3 && numbers.getFirst() <= 31;
      add(shapes, DAY_FIRST, yearLast && numbers.get(0) > 12);
      add(shapes, MONTH_FIRST, yearLast && numbers.get(1) > 12);
      rest = rest.replace(date.get(), ",");
      if (!WORD.matcher(Latin.capitals(rest)).find()) {
        shapes.add(DATE);
        return shapes;
      }
      shapes.add(WITH_DATE);
    }
    rest =
        take(
            ColumnRole.PHONE,
            rest,
            hasWord(rest) || shapes.contains(EMAIL) ? WITH_PHONE : PHONE,
            shapes,
            PHONE_STYLE.asMatchPredicate());
    if (hasWord(rest)) {
      addOfText(
          take(
              ColumnRole.IDENTIFIER,
              rest,
              WITH_CODE,
              shapes,
              it -> digits(it) > 6 && !isPostcode(it)),
          shapes);
    } else if (!shapes.contains(EMAIL)) {
      addOfCode(value, shapes);
    }
    return shapes;
  }

  /** The part of a value that is a real date. */
  static Optional<String> dateIn(String value) {
    return Optional.ofNullable(
            divide(value.replaceFirst("(?<=[0-9])T(?=[0-9])", " "), ColumnRole.DATE)
                .get(ColumnRole.DATE))
        .filter(it -> DateForm.read(it, ColumnRole.DATE, DateOrder.DMY).isPresent());
  }

  private static void addOfCode(String value, Set<Shape> shapes) {
    long numbers = DIGITS.matcher(value).results().count();
    boolean plain = PLAIN_NUMBER.matcher(value).matches();
    add(shapes, POSTCODE, isPostcode(value));
    add(shapes, CODE, digits(value) >= 6 && !value.matches("-?[0-9]+\\.[0-9]+"));
    add(shapes, NUMBER, plain);
    add(shapes, HOUSE_NUMBER, HOUSE.matcher(value).matches());
    add(
        shapes,
        ROUND_AMOUNT,
        plain
            && NormalForms.of(ColumnRole.PRICE, value, null).stream()
                .anyMatch(it -> it.endsWith("000")));
    add(shapes, TWO_NUMBERS, !plain && numbers == 2);
    add(
        shapes,
        MORE_NUMBERS,
        !plain && numbers > 2 && !value.matches("[0-9]{1,2}(:[0-9]{2}){2}.{0,3}"));
  }

  private static void addOfText(String text, Set<Shape> shapes) {
    List<String> words = Latin.words(text);
    add(
        shapes,
        KNOWN_NAME,
        words.stream().anyMatch(it -> Words.PEOPLE.contains(it) || Words.FIRMS.contains(it)));
    add(shapes, STREET_WORD, hasStreetWord(text));
    add(shapes, SEVERAL_WORDS, text.strip().split("[\\p{Z},]+").length > 1);
    String rest = take(ColumnRole.POSTCODE, text, WITH_POSTCODE, shapes, _ -> true);
    shapes.add(digits(rest) == 0 ? TEXT : NUMBERED_TEXT);
    if (shapes.contains(NUMBERED_TEXT)) {
      Map<ColumnRole, String> parts =
          MixedColumn.divide(
              rest, EnumSet.of(ColumnRole.NAME, ColumnRole.ADDRESS, ColumnRole.TOWN));
      String name = parts.getOrDefault(ColumnRole.NAME, "");
      add(shapes, WITH_TOWN, parts.containsKey(ColumnRole.TOWN));
      add(
          shapes,
          WITH_NAME,
          Latin.words(name).size() > 1
              && !hasStreetWord(name)
              && hasWord(parts.getOrDefault(ColumnRole.ADDRESS, "")));
    }
  }

  /** Notes the shape if the text has such a part, and returns the text without it. */
  private static String take(
      ColumnRole role, String text, Shape shape, Set<Shape> shapes, Predicate<String> isOne) {
    Map<ColumnRole, String> parts = divide(text, role);
    String part = parts.get(role);
    if (part == null || !isOne.test(part)) {
      return text;
    }
    shapes.add(shape);
    return parts.getOrDefault(ColumnRole.DESCRIPTION, "");
  }

  private static Map<ColumnRole, String> divide(String text, ColumnRole role) {
    return MixedColumn.divide(text, EnumSet.of(role, ColumnRole.DESCRIPTION));
  }

  private static boolean isPostcode(String value) {
    return divide(value, ColumnRole.POSTCODE).keySet().equals(Set.of(ColumnRole.POSTCODE));
  }

  /** A code's prefix, as in TAX-1234567, is none. */
  private static boolean hasWord(String text) {
    List<String> words = Latin.words(text);
    return digits(text) == 0
        ? !words.isEmpty()
        : !text.matches("[A-Z]{1,4}[-/ ][0-9/ -]{5,}")
            && words.stream().anyMatch(WORD.asMatchPredicate());
  }

  private static boolean hasStreetWord(String text) {
    return NormalForms.of(ColumnRole.ADDRESS, text, null).stream()
        .anyMatch(Words.STREETS::contains);
  }

  private static long digits(String text) {
    return text.chars().filter(Character::isDigit).count();
  }

  private static void add(Set<Shape> shapes, Shape shape, boolean fits) {
    if (fits) {
      shapes.add(shape);
    }
  }
}
