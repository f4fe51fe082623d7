package nearjoin.records.tokens;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Steps 2 and 7 of the {@link NaiveTokeniser}. */
final class NaiveSpelling {
  private static final Map<String, Pattern> COMPILED = new ConcurrentHashMap<>();
  private static final String YEAR = "(?<year>1[5-9]\\d\\d|2[01]\\d\\d)";
  private static final String DAY = "(?<day>\\d\\d?)(st|nd|rd|th)?";
  private static final String MONTH = "(?<month>[a-z]{3,})\\.?";
  private static final String TIMESTAMP =
      "(?<date>\\d{1,4}[-/.][0-9A-Z]{1,3}[-/.]\\d{1,4})[ T](?<hour>\\d\\d?):(?<minute>\\d\\d)"
          + "(:(?<second>\\d\\d)(?<fraction>\\.\\d{1,9})?)?( ?(?<half>AM|PM))?"
          + "( ?(Z|UTC|(?<offset>[-+]\\d\\d(:?\\d\\d)?)))?";

  private NaiveSpelling() {}

  static String ofValue(String value) {
    if (is("true", value)) {
      return "1";
    } else if (is("false", value)) {
      return "0";
    } else if (NaiveShapes.isShape(value)) {
      return "";
    } else if (is("\\{[-0-9.,]+}", value)) {
      return value.replace(',', ' ');
    } else if (value.length() > 40) {
      return value;
    } else if (is("[-+]?(\\d+\\.\\d+E[-+]?|\\d+E[-+])\\d\\d?", value)) {
      return new BigDecimal(value).toPlainString();
    } else if (is("[-+]?\\.\\d+", value)) {
      return value.replace(".", "0.");
    } else if (is("[-+]?[1-9]\\d{0,2}(['’\u00A0\u202F ]\\d{3})+([.,]\\d+)?", value)
        && (!value.contains(" ") || is(".*([.,]| 0).*", value))) {
      return value.replace(',', '.').replaceAll("[^-+.0-9]", "");
    }
    try {
      return match(DAY + " " + MONTH + ",? " + YEAR, value)
          .or(() -> match(MONTH + " " + DAY + ",? " + YEAR, value))
          .map(NaiveSpelling::longDate)
          .or(() -> match(TIMESTAMP, value).map(NaiveSpelling::timestamp))
          .orElse(value);
    } catch (DateTimeException _) {
      return value;
    }
  }

  private static String longDate(Matcher date) {
    return LocalDate.of(number(date, "year"), month(date.group("month")), number(date, "day"))
        .toString();
  }

  private static String timestamp(Matcher stamp) {
    String date = stamp.group("date");
    int hour = number(stamp, "hour");
    if (stamp.group("half") != null) {
      hour = hour % 12 + (is("PM", stamp.group("half")) ? 12 : 0);
    }
    LocalTime time = LocalTime.of(hour, number(stamp, "minute"), number(stamp, "second"));
    String fraction =
        Optional.ofNullable(stamp.group("fraction")).orElse("").replaceAll("\\.?0*$", "");
    if (stamp.group("offset") != null && !isMidnight(time, fraction)) {
      LocalDateTime utc =
          LocalDate.parse(date)
              .atTime(time)
              .minusSeconds(ZoneOffset.of(stamp.group("offset")).getTotalSeconds());
      date = utc.toLocalDate().toString();
      time = utc.toLocalTime();
    }
    return isMidnight(time, fraction) ? date : "%s %tT%s".formatted(date, time, fraction);
  }

  private static boolean isMidnight(LocalTime time, String fraction) {
    return time.equals(LocalTime.MIDNIGHT) && fraction.isEmpty();
  }

  static String ofWord(String word) {
    if (is("[0-9.,]{1,64}", word)) {
      Optional<String> number = is("0\\d.*", word) ? Optional.empty() : plainNumber(word);
      if (number.isPresent()) {
        return rounded(new BigDecimal(number.get()));
      }
    }
    String middle = "(?<mark>[-/.])(?<middle>\\d\\d?|[A-Z]{3})\\k<mark>";
    return match(YEAR + middle + "(?<outer>\\d\\d?)", word)
        .map(date -> date(date, true))
        .or(() -> match("(?<outer>\\d\\d?)" + middle + YEAR, word).map(date -> date(date, false)))
        .orElseGet(() -> is("\\d.*", word) ? withShortFractions(word) : word);
  }

  private static String withShortFractions(String word) {
    return match("(.*\\d:[0-5]\\d:[0-5]\\d)[.,](\\d{1,9})((?![.,:]?\\d).*)", word)
        .map(
            time ->
                withShortFractions(time.group(1))
                    + new BigDecimal("0." + time.group(2))
                        .stripTrailingZeros()
                        .toPlainString()
                        .substring(1)
                    + time.group(3))
        .orElse(word);
  }

  private static Optional<String> plainNumber(String word) {
    String first = "[1-9]\\d{0,2}";
    if (is("\\d+[.,]\\d+", word) && !is(first + ",\\d{3}", word)) {
      return Optional.of(word.replace(',', '.'));
    } else if (is(first + "(,\\d{2,3})*,\\d{3}(\\.\\d+)?", word)) {
      return Optional.of(word.replace(",", ""));
    } else if (is(first + "(\\.\\d{3})+(,\\d+)?", word)) {
      return Optional.of(word.replace(".", "").replace(',', '.'));
    }
    return Optional.empty();
  }

  private static String rounded(BigDecimal number) {
    boolean small = number.toBigInteger().toString().length() < 15;
    return (small ? number.round(new MathContext(15)) : number)
        .stripTrailingZeros()
        .toPlainString();
  }

  private static String date(Matcher date, boolean yearFirst) {
    boolean named = is("[A-Z]+", date.group("middle"));
    int middle = named ? month(date.group("middle")) : number(date, "middle");
    int outer = number(date, "outer");
    boolean middleIsMonth = middle >= 1 && middle <= 12 && outer >= 1 && outer <= 31;
    boolean outerIsMonth =
        !yearFirst && !named && outer >= 1 && outer <= 12 && middle >= 1 && middle <= 31;
    String year = date.group("year");
    if (middleIsMonth && outerIsMonth && middle != outer) {
      return "%02d/%02d/%s".formatted(outer, middle, year);
    } else if (middleIsMonth) {
      return "%s-%02d-%02d".formatted(year, middle, outer);
    }
    return outerIsMonth ? "%s-%02d-%02d".formatted(year, outer, middle) : date.group();
  }

  /** 0 for no month. */
  private static int month(String start) {
    for (Month month : Month.values()) {
      if (month.name().startsWith(start.toUpperCase(Locale.ROOT))) {
        return month.getValue();
      }
    }
    return 0;
  }

  private static int number(Matcher found, String group) {
    return found.group(group) == null ? 0 : Integer.parseInt(found.group(group));
  }

  private static boolean is(String pattern, String text) {
    return match(pattern, text).isPresent();
  }

  private static Optional<Matcher> match(String pattern, String text) {
    Matcher matcher =
        COMPILED.computeIfAbsent(pattern, _ -> Pattern.compile("(?is)" + pattern)).matcher(text);
    return Optional.of(matcher).filter(Matcher::matches);
  }
}
