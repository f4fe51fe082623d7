package nearjoin.records.roles;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a role's text into words, leaving out what offices write each in their own way. The {@link
 * EarlierForms} share its parts, so a part must be copied there before it changes.
 */
public final class NormalForms {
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

  /** Written with or without dots. Other letters side by side may be a flat's and a street's. */
  private static final Set<String> INITIALISMS =
      Set.of("PO", "BP", "RR", "US", "UK", "NY", "NJ", "DC", "BC");

  private static final Set<String> QUADRANTS = Set.of("NE", "NW", "SE", "SW");

  private static final Pattern GERMAN_STREET = Pattern.compile("STR(?<=[A-Z]{6})(ASSE)?\\b");
  static final Pattern NUMBER = Pattern.compile("[0-9]+");
  static final Pattern RUN = Pattern.compile("[0-9]+|[\\p{L}\\p{M}]+");

  private static final Pattern SIGNS_AT_THE_ENDS =
      Pattern.compile("^[\\p{Punct} ]+|(?<![\\p{Punct} ])[\\p{Punct} ]++$");

  /** As in CH-9000. */
  private static final Pattern COUNTRY = Pattern.compile("^[A-Z]{1,2}-(?=[0-9]{4,5}$)");

  /** A spreadsheet's. A single comma may as well lie between a book and a page. */
  private static final Pattern THOUSANDS =
      Pattern.compile("[1-9][0-9]{0,2}(,[0-9]{3}){2,}(\\.0+)?");

  /** Quotes, brackets and labels such as mailto. An apostrophe may be in a name. */
  private static final Pattern AROUND_AN_EMAIL = Pattern.compile("[\"\\[\\]{}:]|(?<![\\p{L}0-9])'");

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

  private NormalForms() {}

  /** None if the text cannot be read in this role. */
  public static List<String> of(ColumnRole role, String text, @Nullable DateOrder dates) {
    return switch (role) {
      case NAME, SELLER -> NameForm.read(List.of(spelt(role, text)));
      case BIRTH_DATE, DATE -> DateForm.read(text, role, dates).stream().toList();
      case ADDRESS, TOWN ->
          undotted(shortened(FieldSpelling.words(withShortStreets(spelt(role, text)))));
      case POSTCODE ->
          word(code(withoutPlusFour(COUNTRY.matcher(ofCode(role, text)).replaceFirst(""))));
      case PHONE ->
          firstPhone(
              PhoneForm.withEndsMarked(withoutFraction(role, spelt(role, text))), PhoneForm::read);
      case EMAIL -> emails(AROUND_AN_EMAIL.matcher(spelt(role, text)).replaceAll(" "));
      case IDENTIFIER -> word(code(ofCode(role, text)));
      case PARCEL -> word(parts(matches(RUN, ofCode(role, text)).toList()));
      case REFERENCE -> word(parts(ReferenceForm.partsOf(ofCode(role, text.replace('°', 'o')))));
      case PRICE ->
          word(
              PriceForm.read(
                  withoutFraction(role, Latin.capitals(FieldSpelling.withPlainSigns(text)))));
      case KIND, DESCRIPTION -> FieldSpelling.words(spelt(role, text));
      default -> role.from(of(role.whole(), text, dates));
    };
  }

  /** The text as a field's words are taken from it, and in Latin where that loses nothing. */
  static String spelt(ColumnRole role, String text) {
    String folded = FieldSpelling.folded(wholeValue(role, text));
    boolean name = role == ColumnRole.NAME || role == ColumnRole.SELLER;
    return FieldSpelling.latin(name ? NameForm.withFormsMarked(folded) : folded).strip();
  }

  /** As {@link FieldSpelling#wholeValue}, but for what would lose a part of this role's value. */
  static String wholeValue(ColumnRole role, String text) {
    String respelt = FieldSpelling.wholeValue(text);
    if (respelt.equals(text)) {
      return text;
    }
    String bare = text.strip();
    return switch (role) {
      case KIND, DESCRIPTION -> respelt;
      // The spaces of 406 022 lie between a map and a lot.
      case PARCEL, REFERENCE -> bare.matches("[0-9 ]+|\\p{L}+") ? text : respelt;
      case PHONE -> bare.startsWith("+") && !respelt.startsWith("+") ? "+" + respelt : respelt;
      // True is a surname too.
      default -> bare.matches("\\p{L}+") ? text : respelt;
    };
  }

  private static String ofCode(ColumnRole role, String text) {
    String plain = SIGNS_AT_THE_ENDS.matcher(spelt(role, text)).replaceAll("");
    return withoutFraction(
        role, THOUSANDS.matcher(plain).matches() ? plain.replace(",", "") : plain);
  }

  static String withoutFraction(ColumnRole role, String plain) {
    return (role == ColumnRole.IDENTIFIER ? POINT_ZERO : NO_FRACTION)
        .matcher(plain.strip())
        .replaceFirst("$1");
  }

  static String withoutZone(String plain) {
    return ZONE.matcher(plain).replaceFirst("$1");
  }

  static String withoutPlusFour(String plain) {
    return ZIP_PLUS_FOUR.matcher(plain).replaceFirst("$1");
  }

  static List<String> firstPhone(String plain, UnaryOperator<String> reading) {
    return matches(DIALLED, plain).map(reading).filter(it -> !it.isEmpty()).limit(1).toList();
  }

  static String withShortStreets(String plain) {
    return GERMAN_STREET.matcher(plain).replaceAll(" ST");
  }

  static List<String> shortened(List<String> words) {
    return words.stream().map(it -> SHORT_IN_ADDRESSES.getOrDefault(it, it)).toList();
  }

  /** P.O. is PO. But NW is N W, as North West is, since the W of "N W St" may be a name. */
  private static List<String> undotted(List<String> words) {
    List<String> plain = new ArrayList<>();
    for (String word : words) {
      if (QUADRANTS.contains(word)) {
        plain.addAll(List.of(word.substring(0, 1), word.substring(1)));
      } else if (word.length() == 1
          && !plain.isEmpty()
          && INITIALISMS.contains(plain.getLast() + word)) {
        plain.add(plain.removeLast() + word);
      } else {
        plain.add(word);
      }
    }
    return plain;
  }

  static List<String> word(String text) {
    return text.isEmpty() ? List.of() : List.of(text);
  }

  static List<String> emails(String text) {
    return matches(MixedColumn.EMAIL, text).toList();
  }

  /** One without a digit, such as N/A, is a remark. */
  private static String code(String plain) {
    return digits(plain).isEmpty()
        ? ""
        : unpadded(matches(RUN, plain).collect(Collectors.joining()));
  }

  /** Likewise if it has no digit but zeros. */
  static String parts(List<String> runs) {
    String parts =
        runs.stream()
            .map(NormalForms::unpadded)
            .map(it -> it.isEmpty() ? "0" : it)
            .collect(Collectors.joining("/"));
    return digits(parts).isEmpty() ? "" : LAST_ZEROS.matcher(parts).replaceFirst("");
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

  static String unpadded(String code) {
    int zeros = 0;
    while (code.startsWith("0", zeros)) {
      zeros++;
    }
    return code.substring(zeros);
  }

  static Stream<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(MatchResult::group);
  }
}
