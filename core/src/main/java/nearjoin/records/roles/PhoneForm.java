package nearjoin.records.roles;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads a phone number as all of its national number, with no prefix for a country or a trunk. */
final class PhoneForm {
  static final int FEWEST_DIGITS = 5;

  /** One of eleven digits or more may begin with a prefix that nothing marks. */
  private static final int PREFIXED_DIGITS = 11;

  /** A plus, or what is dialled for it. No national number is as long as one after 011. */
  private static final Pattern ABROAD =
      Pattern.compile("^(?:\\+|0?011(?=(?:[^0-9]*+[0-9]){11})|00)");

  /** Hungary's trunk prefix, which only its spacing tells from a German area code. */
  private static final Pattern HUNGARIAN = Pattern.compile("06[- /(]|06[237]0[- /]");

  private static final PhoneNumberUtil PLANS = PhoneNumberUtil.getInstance();

  /** Between two numbers. A slash after fewer digits only ends an area code. */
  private static final Pattern AFTER_THE_FIRST =
      Pattern.compile("^((?:[^0-9]*+[0-9]){7}[^/|\\n]*+)[/|\\n](?=(?:[^0-9]*+[0-9]){7})");

  private PhoneForm() {}

  /** With a sign that ends a number after a label such as "Tel 2:", and before a second number. */
  static String withEndsMarked(String plain) {
    return AFTER_THE_FIRST.matcher(plain.replace(":", "#")).replaceFirst("$1#");
  }

  /** Empty if it has too few digits. */
  static String read(String dialled) {
    String national =
        abroad(ABROAD.matcher(dialled).replaceFirst("+"))
            .or(() -> behindAnUnmarkedPrefix(dialled))
            .map(PhoneForm::national)
            .orElseGet(() -> NormalForms.digits(dialled));
    // North America's prefix. China's mobile numbers lose it too, since nothing tells them apart.
    if (national.length() == PREFIXED_DIGITS && national.startsWith("1")) {
      return national.substring(1);
    }
    return national.length() < FEWEST_DIGITS ? "" : national;
  }

  /** Russia's 8, Hungary's 06, or a country whose plus a spreadsheet has dropped. */
  private static Optional<PhoneNumber> behindAnUnmarkedPrefix(String dialled) {
    String digits = NormalForms.digits(dialled);
    if (HUNGARIAN.matcher(dialled).lookingAt() && digits.length() == PREFIXED_DIGITS - 1) {
      return valid("+36" + digits.substring(1));
    } else if (digits.length() < PREFIXED_DIGITS || dialled.startsWith("0")) {
      return Optional.empty();
    }
    Optional<PhoneNumber> russian =
        digits.startsWith("8") ? valid("+7" + digits.substring(1)) : Optional.empty();
    // Brazil's own numbers are that long, and many of their areas are other countries' codes.
    return russian.or(
        () ->
            digits.length() == PREFIXED_DIGITS && valid("+55" + digits).isPresent()
                ? Optional.empty()
                : valid("+" + digits));
  }

  private static String national(PhoneNumber number) {
    String digits = Long.toString(number.getNationalNumber());
    // Such as Argentina's 9, which is dialled only from abroad.
    String mobile = PhoneNumberUtil.getCountryMobileToken(number.getCountryCode());
    return digits.startsWith(mobile) ? digits.substring(mobile.length()) : digits;
  }

  private static Optional<PhoneNumber> valid(String dialled) {
    return abroad(dialled).filter(PLANS::isValidNumber);
  }

  private static Optional<PhoneNumber> abroad(String dialled) {
    try {
      return dialled.startsWith("+") ? Optional.of(PLANS.parse(dialled, "ZZ")) : Optional.empty();
    } catch (NumberParseException _) {
      return Optional.empty();
    }
  }
}
