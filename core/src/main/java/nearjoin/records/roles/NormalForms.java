package nearjoin.records.roles;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import nearjoin.records.spelling.Markup;
import org.jspecify.annotations.Nullable;

/** Turns a role's text into words, leaving out what offices write each in their own way. */
public final class NormalForms {
  /** Titles, legal forms and capacities. Strangers share them, and one owner's records vary. */
  private static final Set<String> NOT_OF_A_NAME =
      Set.of(
          """
          MR MRS MS MISS SIR DAME DR PROF HERR FRAU MME MLLE THE AND OF UND ET ETAL ETA ETUX \
          LTD LIMITED LLC LLP LP PLC INC INCORPORATED CORP CORPORATION CO COMPANY PTY \
          GMBH MBH AG KG OHG SARL SAS SA SL SRL SPA BV NV OY AB APS LTDA OOO ZAO OAO PAO \
          TRUST TRUSTS TRUSTEE TRUSTEES TTEE TTEES TTE TR TRS TRT REV REVOCABLE"""
              .split(" "));

  private static final Map<String, String> SHORT_IN_ADDRESSES =
      Stream.of(
              """
              STREET:ST STR:ST STRASSE:ST ROAD:RD AVENUE:AV AVE:AV AVENIDA:AV AVDA:AV DRIVE:DR \
              LANE:LN PLACE:PL PLATZ:PL COURT:CT CRESCENT:CR CRES:CR CIRCUIT:CCT CIRCLE:CIR \
              CLOSE:CL BOULEVARD:BD BLVD:BD HIGHWAY:HWY TERRACE:TER TCE:TER SQUARE:SQ \
              GARDENS:GDNS PARKWAY:PKWY CALLE:C ULITSA:UL ULICA:UL NORTH:N SOUTH:S EAST:E WEST:W \
              APARTMENT:APT FLAT:APT UNIT:APT SUITE:STE"""
                  .split(" "))
          .map(it -> it.split(":", 2))
          .collect(Collectors.toUnmodifiableMap(it -> it[0], it -> it[1]));

  /** As in L.L.C. */
  private static final Pattern DOTTED = Pattern.compile("\\b(?:[A-Z]\\.){1,3}[A-Z]\\b");

  private static final Pattern GERMAN_STREET = Pattern.compile("STR(?<=[A-Z]{6})(ASSE)?\\b");
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");
  private static final Pattern RUN = Pattern.compile("[0-9]+|\\p{L}+");
  private static final Pattern ZIP_PLUS_FOUR = Pattern.compile("^([0-9]{5})[-+ ]*[0-9]{4}$");

  /**
   * What a program adds to a code that it took for a number. In 12.000, the zeros may be a group.
   */
  private static final Pattern NO_FRACTION =
      Pattern.compile("^(?![0-9]{1,3}\\.000$)([0-9]{1,20})\\.0+$");

  /** In an identifier, more zeros than one are a part of their own, as in 1234.00 and 1234-00. */
  static final Pattern POINT_ZERO = Pattern.compile("^([0-9]{1,20})\\.0$");

  /** 123.0 is both the number 123 and the parcel 123-0, so those two must agree as well. */
  private static final Pattern LAST_ZEROS = Pattern.compile("(?<!/0)(?:/0)++$");

  /**
   * A letter or the like ends it, since an extension, a remark or a second number follows. A comma
   * among the first digits only ends an area code.
   */
  private static final Pattern DIALLED =
      Pattern.compile(
          "(?:\\+[ (]*+)?(?:[0-9][^\\p{L}#+0-9]*+){1,6}+(?:[^\\p{L}#,;+]|,(?=[0-9]))*+");

  private static final Pattern ZONE =
      Pattern.compile("(:[0-9.]++)[ A-Z]*+[-+][0-9]{1,2}(:?[0-9]{2})?[ A-Z]*$");

  /** The last so many digits are the same with any prefix for a country or a trunk call. */
  private static final int PHONE_DIGITS = 9;

  private static final int FEWEST_PHONE_DIGITS = 5;

  private NormalForms() {}

  /** None if the text cannot be read in this role. */
  public static List<String> of(ColumnRole role, String text, @Nullable DateOrder dates) {
    // An accent that stands for an apostrophe would become a space.
    String plain = Latin.capitals(Markup.remove(text).replace('´', '\'')).strip();
    plain =
        (role == ColumnRole.IDENTIFIER ? POINT_ZERO : NO_FRACTION)
            .matcher(plain)
            .replaceFirst("$1");
    return ofPlain(role, role.isOfADate() ? ZONE.matcher(plain).replaceFirst("$1") : plain, dates);
  }

  static List<String> ofPlain(ColumnRole role, String plain, @Nullable DateOrder dates) {
    return switch (role) {
      case NAME, SELLER -> name(plain);
      case BIRTH_DATE, DATE -> DateForm.read(plain, role, dates).stream().toList();
      case ADDRESS, TOWN -> address(plain);
      case POSTCODE -> word(code(ZIP_PLUS_FOUR.matcher(plain).replaceFirst("$1")));
      case PHONE ->
          matches(DIALLED, plain).flatMap(it -> word(phone(it)).stream()).limit(1).toList();
      case EMAIL -> emails(plain.replace("MAILTO:", " "));
      case IDENTIFIER -> word(code(plain));
      case PARCEL -> word(parts(RUN, plain));
      case REFERENCE -> word(parts(NUMBER, plain));
      case PRICE -> word(PriceForm.read(plain));
      case KIND, DESCRIPTION -> Latin.words(plain);
      default -> role.from(ofPlain(role.whole(), plain, dates));
    };
  }

  static List<String> word(String text) {
    return text.isEmpty() ? List.of() : List.of(text);
  }

  static List<String> emails(String text) {
    return matches(MixedColumn.EMAIL, text).toList();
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

  private static List<String> address(String text) {
    List<String> words = Latin.words(GERMAN_STREET.matcher(text).replaceAll(" ST"));
    words.replaceAll(it -> SHORT_IN_ADDRESSES.getOrDefault(it, it));
    return words;
  }

  static String phone(String text) {
    String digits = digits(national(text));
    return digits.length() < FEWEST_PHONE_DIGITS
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

  /** One without a digit, such as N/A, is a remark. */
  static String code(String text) {
    return digits(text).isEmpty() ? "" : unpadded(String.join("", Latin.words(text)));
  }

  private static String parts(Pattern part, String text) {
    String parts =
        matches(part, text)
            .map(NormalForms::unpadded)
            .map(it -> it.isEmpty() ? "0" : it)
            .collect(Collectors.joining("/"));
    return digits(text).isEmpty() ? "" : LAST_ZEROS.matcher(parts).replaceFirst("");
  }

  static String digits(String text) {
    var digits = new StringBuilder();
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= '0' && text.charAt(at) <= '9') {
        digits.append(text.charAt(at));
      }
    }
    return unpadded(digits.toString());
  }

  private static String unpadded(String code) {
    int zeros = 0;
    while (code.startsWith("0", zeros)) {
      zeros++;
    }
    return code.substring(zeros);
  }

  private static Stream<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(MatchResult::group);
  }
}
