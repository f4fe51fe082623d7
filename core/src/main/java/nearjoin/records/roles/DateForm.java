package nearjoin.records.roles;

import com.ibm.icu.text.DateFormatSymbols;
import com.ibm.icu.util.ULocale;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a date however it is written, as {@code 1977-05-17}. */
public final class DateForm {
  private static final Pattern PART = Pattern.compile("[0-9]+|[A-Z]+");
  private static final Pattern TIME = Pattern.compile("[0-9]{1,2}:[0-9]{2}[0-9:.+-]*");
  private static final Pattern PACKED = Pattern.compile("([0-9]{8})(?![0-9]).*");
  private static final Pattern WORD = Pattern.compile("\\p{L}+");

  /** A day, and a time as SAS, Oracle and DB2 add it, or packed into further digits. */
  private static final Pattern EXPORTED_TIME =
      Pattern.compile(
          "^([0-9]{8}|[0-9]{1,4}(?:[-/. ]?[A-Z]{3,9}[-/. ]?|[-/.][0-9]{1,2}[-/.])[0-9]{1,4}+(?=[^0-9]))"
              + "(?:[-_ T:]++[0-9]{1,2}[.:][0-5][0-9](?:[.:][0-5][0-9])?|(?:[01][0-9]|2[0-3])(?:[0-5][0-9]){1,2}(?:[0-9]{3})?)"
              + "(?:[.,:][0-9]+)?(?: ?[AP]M)?(?: ?(?:[A-Z/_]+|[-+][0-9:]+))?$");

  /** Words that say nothing of which number is the year. G and R end a date in Slavic languages. */
  private static final Set<String> BESIDE_A_DATE =
      Set.of(
          """
          T Z AM PM UTC GMT G R GODA B BORN DOB GEB DATE DATED ON MON TUE WED THU FRI SAT SUN \
          MONDAY TUESDAY WEDNESDAY THURSDAY FRIDAY SATURDAY SUNDAY"""
              .split(" "));

  private static final int FIRST_YEAR = 1000;
  private static final int LAST_YEAR = 2199;

  /** A year of two digits is taken to be in the hundred years from one of these. */
  private static final int FIRST_SHORT_BIRTH_YEAR = 1920;

  private static final int FIRST_SHORT_YEAR = 1950;

  /** Loaded at the first date with a word in it. */
  private static final class Months {
    static final Map<String, Integer> BY_NAME = byName();

    private static Map<String, Integer> byName() {
      Map<String, Integer> months = new HashMap<>();
      for (String language : List.of("en de fr es it pt nl sv da pl ru uk el tr".split(" "))) {
        var symbols = new DateFormatSymbols(new ULocale(language));
        for (int context : List.of(DateFormatSymbols.FORMAT, DateFormatSymbols.STANDALONE)) {
          for (int width : List.of(DateFormatSymbols.WIDE, DateFormatSymbols.ABBREVIATED)) {
            String[] names = symbols.getMonths(context, width);
            for (int at = 0; at < names.length; at++) {
              months.putIfAbsent(String.join("", Latin.words(names[at])), at + 1);
            }
          }
        }
      }
      return Map.copyOf(months);
    }
  }

  private DateForm() {}

  /** Empty if it is no date, or could be two. */
  public static Optional<String> read(String text, ColumnRole role, @Nullable DateOrder order) {
    // Folding takes the round Han zero for a sign.
    String folded = FieldSpelling.folded(FieldSpelling.wholeValue(text).replace('〇', '零')).strip();
    boolean hasWords = folded.chars().anyMatch(c -> c >= 'A');
    Optional<String> marked = hasWords ? MarkedDate.read(folded) : Optional.empty();
    if (marked.isPresent()) {
      return marked.flatMap(it -> ofNumbers(it, role, null));
    }
    String plain = NormalForms.withoutFraction(role, FieldSpelling.latin(folded));
    plain = EXPORTED_TIME.matcher(NormalForms.withoutZone(plain)).replaceFirst("$1");
    return hasWords && hasAShortYearBesideAWord(plain)
        ? Optional.empty()
        : ofNumbers(plain, role, order);
  }

  /** The word may be an era, or mark another number as the year. */
  private static boolean hasAShortYearBesideAWord(String plain) {
    String day = TIME.matcher(plain).replaceAll(" ");
    List<String> numbers = NormalForms.matches(NormalForms.NUMBER, day).toList();
    return numbers.size() == 3
        && numbers.stream().allMatch(it -> it.length() < 4)
        && !NormalForms.matches(WORD, day).allMatch(BESIDE_A_DATE::contains);
  }

  /** Goes by the numbers' sizes and places, and by a month's name. All revisions rest on it. */
  static Optional<String> ofNumbers(String text, ColumnRole role, @Nullable DateOrder order) {
    String plain = Latin.capitals(text);
    plain = (plain.indexOf(':') < 0 ? plain : TIME.matcher(plain).replaceAll(" ")).strip();
    Matcher packed = PACKED.matcher(plain);
    if (packed.matches()) {
      String digits = packed.group(1);
      return ofNumbers(spaced(digits, 4), role, order)
          .or(() -> ofNumbers(spaced(digits, 2), role, order));
    }
    List<String> numbers = new ArrayList<>();
    List<String> words = new ArrayList<>();
    for (Matcher part = PART.matcher(plain); part.find(); ) {
      (plain.charAt(part.start()) <= '9' ? numbers : words).add(part.group());
    }
    if (numbers.size() < 2
        || numbers.size() > 3
        || numbers.stream().anyMatch(it -> it.length() > 4)) {
      return Optional.empty();
    }
    boolean yearFirst = numbers.getFirst().length() == 4;
    int year = year(yearFirst ? numbers.getFirst() : numbers.getLast(), role);
    int first = Integer.parseInt(numbers.get(yearFirst ? 1 : 0));
    if (numbers.size() == 2) {
      return words.reversed().stream()
          .map(Months.BY_NAME::get)
          .filter(Objects::nonNull)
          .findFirst()
          .flatMap(month -> date(year, month, first));
    }
    int second = Integer.parseInt(numbers.get(yearFirst ? 2 : 1));
    if (yearFirst || second > 12 || (first <= 12 && order == DateOrder.MDY)) {
      return date(year, first, second);
    }
    return first > 12 || first == second || order == DateOrder.DMY
        ? date(year, second, first)
        : Optional.empty();
  }

  /** Cuts eight digits into three numbers, of which the second has two. */
  private static String spaced(String digits, int first) {
    return new StringBuilder(digits).insert(first + 2, ' ').insert(first, ' ').toString();
  }

  private static int year(String digits, ColumnRole role) {
    int from = role == ColumnRole.BIRTH_DATE ? FIRST_SHORT_BIRTH_YEAR : FIRST_SHORT_YEAR;
    int year = Integer.parseInt(digits);
    return digits.length() == 2 ? from + Math.floorMod(year - from, 100) : year;
  }

  private static Optional<String> date(int year, int month, int day) {
    boolean exists =
        year >= FIRST_YEAR
            && year <= LAST_YEAR
            && month >= 1
            && month <= 12
            && YearMonth.of(year, month).isValidDay(day);
    return exists ? Optional.of(LocalDate.of(year, month, day).toString()) : Optional.empty();
  }
}
