package nearjoin.records.spelling;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Gives a word that is a number its one spelling: {@code 1,250.50} and {@code 1.250,5} become
 * {@code 1250.5}. A tenth of all words pass through here, so it works in place, on bytes.
 */
public final class WordSpelling {
  /** What a spreadsheet keeps. Further digits, as in 100.97999999999999, are a float's noise. */
  private static final MathContext SIGNIFICANT = new MathContext(15);

  private static final int LONGEST_NUMBER = 64;

  private static final int SHORTEST_TIME = "9:05:00".length();
  private static final Pattern FRACTION_OF_SECONDS =
      Pattern.compile("(?<=[0-9]:[0-5][0-9]:[0-5][0-9])[.,]([0-9]{1,9}+)(?![.,:]?[0-9])");

  private WordSpelling() {}

  /** Returns the word's new end. It starts with a digit, and the buffer has two bytes to spare. */
  public static int respell(byte[] word, int start, int end) {
    int first = skipDigits(word, start, end);
    boolean leadingZero = word[start] == '0' && first - start > 1;
    if (!leadingZero
        && (word[first] == '.' || word[first] == ',')
        && end - start <= LONGEST_NUMBER) {
      int mark = decimalMark(word, start, first, end);
      if (mark >= 0) {
        return writeNumber(word, start, mark, end);
      }
    }
    return DateSpelling.respell(word, start, first, end);
  }

  /** Drops the last zeros of each fraction of seconds in a word, and returns its new end. */
  public static int trimTimes(byte[] word, int start, int end) {
    for (int at = start + SHORTEST_TIME; at < end; at++) {
      if ((word[at] == '.' || word[at] == ',') && word[at - 3] == ':') {
        String text = new String(word, start, end - start, ISO_8859_1);
        byte[] trimmed =
            FRACTION_OF_SECONDS
                .matcher(text)
                .replaceAll(it -> ("." + it.group(1)).replaceFirst("\\.?0*$", ""))
                .getBytes(ISO_8859_1);
        System.arraycopy(trimmed, 0, word, start, trimmed.length);
        return start + trimmed.length;
      }
    }
    return end;
  }

  /** Takes digits, with points and commas between them. Empty if they are no number. */
  public static Optional<BigDecimal> number(String word) {
    byte[] bytes = (word + " ").getBytes(US_ASCII);
    int end = word.length();
    int first = skipDigits(bytes, 0, end);
    int mark = first == end ? end : decimalMark(bytes, 0, first, end);
    return mark < 0 || end > LONGEST_NUMBER
        ? Optional.empty()
        : Optional.of(
            new BigDecimal(new String(bytes, 0, writeNumber(bytes, 0, mark, end), US_ASCII)));
  }

  public static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  static int skipDigits(byte[] word, int from, int end) {
    int at = from;
    while (at < end && word[at] >= '0' && word[at] <= '9') {
      at++;
    }
    return at;
  }

  /** Where the decimal mark is, or the end for a whole number, or -1 if the word is no number. */
  private static int decimalMark(byte[] word, int start, int first, int end) {
    byte separator = word[first];
    int next = skipDigits(word, first + 1, end);
    boolean mayGroup = first - start <= 3 && word[start] != '0';
    if (next == end) {
      return separator == ',' && mayGroup && end - first == 4 ? end : first;
    }
    int at = first;
    while (mayGroup) {
      boolean more = next < end && word[next] == separator;
      // Indian amounts have groups of two before the last.
      if (next - at != 4 && !(next - at == 3 && more && separator == ',')) {
        break;
      }
      if (!more) {
        boolean whole = next == end;
        return whole || (isMark(word[next]) && skipDigits(word, next + 1, end) == end) ? next : -1;
      }
      at = next;
      next = skipDigits(word, at + 1, end);
    }
    return -1;
  }

  private static boolean isMark(byte c) {
    return c == '.' || c == ',';
  }

  private static int writeNumber(byte[] word, int start, int mark, int end) {
    int last = end;
    while (last > mark && (word[last - 1] == '0' || last - 1 == mark)) {
      last--;
    }
    int written = start;
    int wholeDigits = 0;
    for (int at = start; at < last; at++) {
      if (at == mark) {
        wholeDigits = written - start;
        word[written++] = '.';
      } else if (!isMark(word[at])) {
        word[written++] = word[at];
      }
    }
    int precision = SIGNIFICANT.getPrecision();
    boolean noisy = wholeDigits > 0 && wholeDigits < precision && written - start > precision + 1;
    return noisy ? round(word, start, written) : written;
  }

  private static int round(byte[] word, int start, int end) {
    BigDecimal exact = new BigDecimal(new String(word, start, end - start, US_ASCII));
    byte[] rounded =
        exact.round(SIGNIFICANT).stripTrailingZeros().toPlainString().getBytes(US_ASCII);
    System.arraycopy(rounded, 0, word, start, rounded.length);
    return start + rounded.length;
  }
}
