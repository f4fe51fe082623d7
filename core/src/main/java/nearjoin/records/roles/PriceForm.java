package nearjoin.records.roles;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nearjoin.records.spelling.WordSpelling;
import org.jspecify.annotations.Nullable;

/**
 * Reads an amount as its whole units, with its sign. A price that says more than an amount and a
 * currency, such as {@code 1.2M} or {@code 100 + 20 VAT}, keeps all that it says.
 */
final class PriceForm {
  /** No hyphen, since q-grams leave those out. */
  private static final String MINUS = "−";

  /** Of an exponent. More would let a short value give a long word. */
  private static final int MOST_PLACES = 20;

  private static final Pattern PART =
      Pattern.compile(
          "(?<digits>[0-9]++(?:[.,][0-9]++)*+)(?:E(?<exponent>[-+][0-9]{1,3}|(?<=\\.[0-9]{1,20}E)[0-9]{1,2})(?![0-9]))?|\\p{L}++|%");

  private static final Pattern GROUP_MARK =
      Pattern.compile("(?<=(?<![0-9.,])[0-9]{1,3})[ '](?=[0-9]{3}(?![0-9]))");
  private static final Pattern ABBREVIATION_POINT = Pattern.compile("(?<=\\p{L})\\.");
  private static final Pattern BARE_FRACTION = Pattern.compile("(?<![0-9])(?=[.,][0-9])");
  private static final Pattern ONE_GROUP = Pattern.compile("[1-9][0-9]{0,2}\\.[0-9]{3}");

  /** Accounts also write (250) and 250-. The dash of 250,- stands for the cents. */
  private static final Pattern NEGATIVE =
      Pattern.compile("(?s)[^0-9]*(-.*|\\([^0-9)]*[0-9].*)|.*[0-9]-[^0-9]*");

  /** Words for thousands or more that could pass for a currency's, or for its country. */
  private static final Set<String> MULTIPLIERS =
      Set.of(
          "K M B T L E G J N MM MN MD MI BI BN CR TR JT RB MIL MIN MEN LAK MAN WAN YI".split(" "));

  /** The letters of US $ and $ CA. */
  private static final Pattern PART_OF_A_SIGN =
      Pattern.compile("[A-Z]{1,2}(?= ?\\p{Sc})|(?<=\\p{Sc} ?)[A-Z]{1,2}");

  /** It stands for a currency's sign, as in K250 and N250, since a multiplier would follow. */
  private static final Pattern FIRST_LETTER = Pattern.compile("^([-(]?)[A-Z](?= *[0-9])");

  private PriceForm() {}

  /** Takes {@link Latin#capitals}. Empty if they have no number. */
  static String read(String text) {
    String plain =
        FIRST_LETTER.matcher(ABBREVIATION_POINT.matcher(text).replaceAll(" ")).replaceFirst("$1");
    plain = BARE_FRACTION.matcher(GROUP_MARK.matcher(plain).replaceAll("")).replaceAll("0");
    List<String> parts = new ArrayList<>();
    Optional<BigDecimal> amount = Optional.empty();
    boolean hasDigits = false;
    for (Matcher part = PART.matcher(plain); part.find(); ) {
      if (part.group("digits") != null) {
        hasDigits = true;
        amount = number(part.group("digits"), part.group("exponent"));
        parts.add(amount.map(it -> it.stripTrailingZeros().toPlainString()).orElse(part.group()));
      } else if (!isOfACurrency(part, plain)) {
        parts.add(part.group());
      }
    }
    if (!hasDigits) {
      return "";
    }
    String size =
        parts.size() == 1 && amount.isPresent()
            ? amount.get().toBigInteger().toString()
            : String.join("/", parts);
    return NEGATIVE.matcher(plain).matches() && !size.equals("0") ? MINUS + size : size;
  }

  private static boolean isOfACurrency(Matcher word, String text) {
    return !MULTIPLIERS.contains(word.group())
        && (PART_OF_A_SIGN
                .matcher(text)
                .region(word.start(), word.end())
                .useTransparentBounds(true)
                .matches()
            || Currencies.hasWord(word.group()));
  }

  private static Optional<BigDecimal> number(String digits, @Nullable String exponent) {
    if (exponent != null) {
      int places = Integer.parseInt(exponent);
      return WordSpelling.number(digits.replace(',', '.'))
          .filter(_ -> Math.abs(places) <= MOST_PLACES)
          .map(it -> it.scaleByPowerOfTen(places));
    }
    // Unlike an area, a price has no thousandths, so 250.000 is a quarter of a million.
    return WordSpelling.number(
        ONE_GROUP.matcher(digits).matches() ? digits.replace(".", "") : digits);
  }
}
