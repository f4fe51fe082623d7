package nearjoin.records.roles;

import static java.util.stream.Collectors.joining;
import static nearjoin.records.roles.NormalForms.digits;
import static nearjoin.records.roles.NormalForms.matches;
import static nearjoin.records.roles.NormalForms.word;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import nearjoin.records.spelling.Markup;
import org.jspecify.annotations.Nullable;

/**
 * The normal forms before revision 3, which misread some values. Runs and verdicts of that time
 * rest on them, as does a cluster that is half upgraded, so they must never change.
 */
final class EarlierForms {
  /** Titles, legal forms and capacities. Strangers share them, and one owner's records vary. */
  private static final Set<String> NOT_OF_A_NAME =
      Set.of(
          """
          MR MRS MS MISS SIR DAME DR PROF HERR FRAU MME MLLE THE AND OF UND ET ETAL ETA ETUX \
          LTD LIMITED LLC LLP LP PLC INC INCORPORATED CORP CORPORATION CO COMPANY PTY \
          GMBH MBH AG KG OHG SARL SAS SA SL SRL SPA BV NV OY AB APS LTDA OOO ZAO OAO PAO \
          TRUST TRUSTS TRUSTEE TRUSTEES TTEE TTEES TTE TR TRS TRT REV REVOCABLE"""
              .split(" "));

  /** As in L.L.C. */
  private static final Pattern DOTTED = Pattern.compile("\\b(?:[A-Z]\\.){1,3}[A-Z]\\b");

  private static final Pattern RUN = Pattern.compile("[0-9]+|\\p{L}+");
  private static final Pattern ZIP_PLUS_FOUR = Pattern.compile("^([0-9]{5})-[0-9]{4}$");
  private static final Pattern CENTS = Pattern.compile("(?<=[0-9])[.,][0-9]{1,2}[^0-9]*$");

  /** The last so many digits are the same with any prefix for a country or a trunk call. */
  private static final int PHONE_DIGITS = 9;

  private EarlierForms() {}

  static List<String> first(ColumnRole role, String text, @Nullable DateOrder dates) {
    String plain = NormalForms.POINT_ZERO.matcher(Latin.capitals(text).strip()).replaceFirst("$1");
    ColumnRole whole = role.whole();
    return role.from(
        switch (whole) {
          case POSTCODE -> word(code(ZIP_PLUS_FOUR.matcher(plain).replaceFirst("$1")));
          case PHONE -> word(phone(plain));
          case EMAIL -> NormalForms.emails(plain);
          case PRICE -> word(digits(CENTS.matcher(plain).replaceFirst("")));
          case PARCEL, REFERENCE ->
              ofPlain(whole, plain, dates).stream().map(EarlierForms::withoutZeros).toList();
          default -> ofPlain(whole, plain, dates);
        });
  }

  static List<String> second(ColumnRole role, String text, @Nullable DateOrder dates) {
    // An accent that stands for an apostrophe would become a space.
    String plain =
        NormalForms.withoutFraction(role, Latin.capitals(Markup.remove(text).replace('´', '\'')));
    return ofPlain(role, role.isOfADate() ? NormalForms.withoutZone(plain) : plain, dates);
  }

  private static List<String> ofPlain(ColumnRole role, String plain, @Nullable DateOrder dates) {
    return switch (role) {
      case NAME, SELLER -> name(plain);
      case BIRTH_DATE, DATE -> DateForm.ofNumbers(plain, role, dates).stream().toList();
      case ADDRESS, TOWN -> NormalForms.shortened(Latin.words(NormalForms.withShortStreets(plain)));
      case POSTCODE -> word(code(NormalForms.withoutPlusFour(plain)));
      case PHONE -> NormalForms.firstPhone(plain, EarlierForms::phone);
      case EMAIL -> NormalForms.emails(plain.replace("MAILTO:", " "));
      case IDENTIFIER -> word(code(plain));
      case PARCEL -> word(NormalForms.parts(matches(RUN, plain).toList()));
      case REFERENCE -> word(NormalForms.parts(matches(NormalForms.NUMBER, plain).toList()));
      case PRICE -> word(PriceForm.read(plain));
      case KIND, DESCRIPTION -> Latin.words(plain);
      default -> role.from(ofPlain(role.whole(), plain, dates));
    };
  }

  private static List<String> name(String text) {
    String undotted =
        text.indexOf('.') < 0
            ? text
            : DOTTED
                .matcher(text)
                .replaceAll(it -> NOT_OF_A_NAME.contains(it.group().replace(".", "")) ? "" : "$0");
    List<String> words = Latin.words(undotted);
    words.removeIf(NOT_OF_A_NAME::contains);
    return words;
  }

  private static String phone(String text) {
    String digits = digits(national(text));
    return digits.length() < PhoneForm.FEWEST_DIGITS
        ? ""
        : digits.substring(Math.max(0, digits.length() - PHONE_DIGITS));
  }

  private static String national(String phone) {
    String dialled = phone.startsWith("00") ? "+" + phone.substring(2) : phone;
    if (!dialled.contains("+")) {
      return phone;
    }
    try {
      return Long.toString(PhoneNumberUtil.getInstance().parse(dialled, "ZZ").getNationalNumber());
    } catch (NumberParseException _) {
      return phone;
    }
  }

  private static String code(String text) {
    return digits(text).isEmpty() ? "" : NormalForms.unpadded(String.join("", Latin.words(text)));
  }

  private static String withoutZeros(String parts) {
    return Stream.of(parts.split("/")).filter(it -> !it.equals("0")).collect(joining("/"));
  }
}
