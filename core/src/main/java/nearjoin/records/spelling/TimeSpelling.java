package nearjoin.records.spelling;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Respells a value that is a date with a time, or with its month in English. */
public final class TimeSpelling {
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(?<date>[0-9]{1,4}[-/.][0-9A-Z]{1,3}[-/.][0-9]{1,4})[ T]"
              + "(?<hour>[0-9]{1,2}):(?<minute>[0-9]{2})(:(?<second>[0-9]{2}(\\.[0-9]{1,9})?))?"
              + "( ?(?<half>[AP])M)?( ?(Z|UTC|(?<offset>[-+][0-9]{2}(:?[0-9]{2})?)))?");
  private static final String DAY = "(?<day>[0-9]{1,2})(ST|ND|RD|TH)?";
  private static final String MONTH = "(?<month>[A-Z]{3,9})\\.?";
  private static final String YEAR = ",? (?<year>(1[5-9]|2[01])[0-9]{2})";
  private static final Pattern DAY_FIRST = Pattern.compile(DAY + " " + MONTH + YEAR);
  private static final Pattern MONTH_FIRST = Pattern.compile(MONTH + " " + DAY + YEAR);

  public static final int LONGEST_DATE = 21;

  /** The last place of a timestamp's first colon. */
  public static final int LAST_COLON = 16;

  private TimeSpelling() {}

  /** Whether it has a colon where a timestamp's first one can be, or ends in a word and a year. */
  static boolean mayApply(char[] text, int from, int to) {
    if (to - from < 10) {
      return false;
    }
    if (text[to - 5] == ' '
        && text[to - 4] <= '2'
        && text[to - 4] >= '1'
        && to - from <= LONGEST_DATE) {
      return true;
    }
    boolean colon = false;
    for (int at = from + 7; text[from] <= '9' && at < Math.min(to, from + LAST_COLON + 1); at++) {
      colon |= text[at] == ':';
    }
    return colon;
  }

  static @Nullable String respell(String value) {
    String capitals = value.toUpperCase(Locale.ROOT);
    Matcher timestamp = TIMESTAMP.matcher(capitals);
    try {
      return timestamp.matches() ? timestamp(timestamp) : namedMonth(capitals);
    } catch (DateTimeException noSuchTime) {
      return null;
    }
  }

  /** Midnight is how a database says "no time", in whichever zone. Other times go to UTC. */
  private static String timestamp(Matcher parts) {
    int hour = Integer.parseInt(parts.group("hour"));
    if (parts.group("half") != null) {
      hour = hour % 12 + (parts.group("half").equals("P") ? 12 : 0);
    }
    String second = Objects.requireNonNullElse(parts.group("second"), "00");
    LocalTime time = LocalTime.parse("00:" + parts.group("minute") + ":" + second).withHour(hour);
    String date = parts.group("date");
    if (parts.group("offset") != null && !time.equals(LocalTime.MIDNIGHT)) {
      OffsetDateTime utc =
          OffsetDateTime.of(LocalDate.parse(date), time, ZoneOffset.of(parts.group("offset")))
              .withOffsetSameInstant(ZoneOffset.UTC);
      date = utc.toLocalDate().toString();
      time = utc.toLocalTime();
    }
    return time.equals(LocalTime.MIDNIGHT)
        ? date
        : date + " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time);
  }

  private static @Nullable String namedMonth(String value) {
    Matcher date = (WordSpelling.isDigit(value.charAt(0)) ? DAY_FIRST : MONTH_FIRST).matcher(value);
    if (date.matches()) {
      for (Month month : Month.values()) {
        if (month.name().startsWith(date.group("month"))) {
          int year = Integer.parseInt(date.group("year"));
          return LocalDate.of(year, month, Integer.parseInt(date.group("day"))).toString();
        }
      }
    }
    return null;
  }
}
