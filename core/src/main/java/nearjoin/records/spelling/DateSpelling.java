package nearjoin.records.spelling;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;

/**
 * Gives a word that is a date its one spelling, {@code 2019-03-14}. If the day and the month could
 * be either way round, they keep their order: {@code 3.4.2019} becomes {@code 03/04/2019}.
 */
final class DateSpelling {
  private static final List<String> MONTHS =
      List.of("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC".split(" "));

  private static final int FIRST_YEAR = 1500;
  private static final int LAST_YEAR = 2199;

  private DateSpelling() {}

  /** Returns the word's new end. {@code first} is where its first digits end. */
  static int respell(byte[] word, int start, int first, int end) {
    byte separator = word[first];
    if (end - start < 8
        || end - start > 11
        || (separator != '-' && separator != '/' && separator != '.')) {
      return end;
    }
    int second = WordSpelling.skipDigits(word, first + 1, end);
    boolean named = second == first + 1;
    second = named ? first + 4 : second;
    if (second >= end
        || word[second] != separator
        || WordSpelling.skipDigits(word, second + 1, end) != end) {
      return end;
    }
    int middle =
        named
            ? MONTHS.indexOf(new String(word, first + 1, 3, US_ASCII)) + 1
            : number(word, first + 1, second, 2);
    if (first - start == 4) {
      return write(
          word,
          start,
          number(word, start, first, 4),
          middle,
          number(word, second + 1, end, 2),
          end);
    }
    int year = number(word, second + 1, end, 4);
    int left = number(word, start, first, 2);
    if (named || left > 12 || left == middle) {
      return write(word, start, year, middle, left, end);
    }
    if (middle > 12) {
      return write(word, start, year, left, middle, end);
    }
    if (!isDate(year, left, middle)) {
      return end;
    }
    return put(word, put(word, put(word, start, left, '/'), middle, '/'), year);
  }

  private static int write(byte[] word, int start, int year, int month, int day, int end) {
    if (!isDate(year, month, day)) {
      return end;
    }
    int at = put(word, start, year);
    word[at] = '-';
    return twoDigits(word, put(word, at + 1, month, '-'), day);
  }

  private static boolean isDate(int year, int month, int day) {
    return year >= FIRST_YEAR
        && year <= LAST_YEAR
        && month >= 1
        && month <= 12
        && day >= 1
        && day <= 31;
  }

  /** 0 if it has too many digits. */
  private static int number(byte[] word, int from, int to, int mostDigits) {
    int value = 0;
    for (int at = from; at < to && to - from <= mostDigits; at++) {
      value = 10 * value + word[at] - '0';
    }
    return value;
  }

  private static int put(byte[] word, int at, int year) {
    return twoDigits(word, twoDigits(word, at, year / 100), year % 100);
  }

  private static int put(byte[] word, int at, int part, char separator) {
    word[twoDigits(word, at, part)] = (byte) separator;
    return at + 3;
  }

  private static int twoDigits(byte[] word, int at, int value) {
    word[at] = (byte) ('0' + value / 10);
    word[at + 1] = (byte) ('0' + value % 10);
    return at + 2;
  }
}
