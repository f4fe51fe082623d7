package nearjoin.records.roles;

import com.ibm.icu.lang.UCharacter;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.chrono.JapaneseDate;
import java.time.chrono.JapaneseEra;
import java.time.chrono.MinguoDate;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a date whose marks say which number is which, or whose year is that of an era. */
final class MarkedDate {
  private static final String ERA = "(?<era>明治?|大正?|昭和?|平成?|令和?|民[國国]|(?<![A-Z])[MTSHR]\\.?)";

  private static final Pattern IN_AN_ERA =
      Pattern.compile(
          ERA
              + " *(?<year>[0-9]{1,3}|元) *[-/.年] *(?<month>[0-9]{1,2}) *[-/.月] *(?<day>[0-9]{1,2})(?![0-9])");

  /** Chinese and Japanese, Korean as folding leaves it, and Vietnamese. */
  private static final Pattern YEAR = marked("年|\u1102\u1167\u11ab", "NAM");

  private static final Pattern MONTH = marked("月|\u110b\u116f\u11af", "THANG");
  private static final Pattern DAY = marked("日|号|號|\u110b\u1175\u11af", "NGAY");

  private static final String HAN_NUMERALS = "零一二三四五六七八九十廿卅百千壱弐参拾";

  /**
   * 初 and 閏 show the lunar calendar. A space before the mark may be what folding left of a circle
   * that stood for zero.
   */
  private static final Pattern HAN_NUMBER =
      Pattern.compile("(?<![0-9初閏闰%1$s])[%1$s]{1,7}(?=[年月日号號])".formatted(HAN_NUMERALS));

  private MarkedDate() {}

  /**
   * Takes folded text, and gives its year, month and day in that order. Empty if it has no such
   * marks. A short year without its era gives a text that is no date, since it could be of any.
   */
  static Optional<String> read(String text) {
    String folded = HAN_NUMBER.matcher(text).replaceAll(it -> inDigits(it.group()));
    Matcher era = IN_AN_ERA.matcher(folded);
    if (era.find()) {
      return Optional.of(inEra(era));
    }
    Optional<String> year = numberAt(YEAR, folded);
    Optional<String> month = numberAt(MONTH, folded);
    Optional<String> day = numberAt(DAY, folded);
    if (year.isEmpty() || month.isEmpty() || day.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        year.get().length() == 4 ? String.join("-", year.get(), month.get(), day.get()) : "");
  }

  /** Both 五十八 and 五八 are 58. */
  private static String inDigits(String numerals) {
    long sum = 0;
    long digits = 0;
    for (int value : numerals.chars().map(UCharacter::getNumericValue).toArray()) {
      if (value < 10) {
        digits = 10 * digits + value;
      } else {
        sum += Math.max(digits, 1) * value;
        digits = 0;
      }
    }
    return Long.toString(sum + digits);
  }

  private static String inEra(Matcher date) {
    int year = date.group("year").equals("元") ? 1 : Integer.parseInt(date.group("year"));
    int month = Integer.parseInt(date.group("month"));
    int day = Integer.parseInt(date.group("day"));
    try {
      return LocalDate.from(
              switch (date.group("era").charAt(0)) {
                case '明', 'M' -> JapaneseDate.of(JapaneseEra.MEIJI, year, month, day);
                case '大', 'T' -> JapaneseDate.of(JapaneseEra.TAISHO, year, month, day);
                case '昭', 'S' -> JapaneseDate.of(JapaneseEra.SHOWA, year, month, day);
                case '平', 'H' -> JapaneseDate.of(JapaneseEra.HEISEI, year, month, day);
                case '令', 'R' -> JapaneseDate.of(JapaneseEra.REIWA, year, month, day);
                default -> MinguoDate.of(year, month, day);
              })
          .toString();
    } catch (DateTimeException noSuchDay) {
      return "";
    }
  }

  private static Optional<String> numberAt(Pattern mark, String text) {
    Matcher found = mark.matcher(text);
    return found.find()
        ? Optional.of(found.group(found.group(1) == null ? 2 : 1))
        : Optional.empty();
  }

  private static Pattern marked(String after, String before) {
    return Pattern.compile("(?<![0-9])([0-9]++) *(?:%s)|\\b%s *([0-9]+)".formatted(after, before));
  }
}
