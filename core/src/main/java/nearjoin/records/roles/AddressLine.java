package nearjoin.records.roles;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the postcode in a line, and passes over the numbers of houses, flats and boxes. */
final class AddressLine {
  /** Such letters begin a town's name, unless their case sets them off from it. */
  private static final String NOT_OF_A_TOWN =
      "(?![A-Z][a-z]|(?i:S[ADS])|..[.-]\\h*\\p{L}|(?:ST|L[AEO]|EL|DE|[MPF]T)\\h+\\p{Lu}{2}"
          + "|(?:st|l[aeo]|el|de|[mpf]t)\\h+\\p{L})";

  private static final String CODES =
      String.join(
          "|",
          "(?i:[A-Z]{1,2}[0-9][A-Z0-9]?\\s*[0-9][A-Z]{2})", // Britain
          "(?i:[A-Z][0-9][A-Z][-\\s]*[0-9][A-Z][0-9])", // Canada
          "(?i:[AC-FHKNPRTV-Y][0-9]{2}\\h+[AC-FHKNPRTV-Y][0-9AC-FHKNPRTV-Y]{3})", // Ireland
          "[A-Z][0-9]{4}[A-Z]{3}", // Argentina
          "[0-9]{4}(?:\\h+" + NOT_OF_A_TOWN + ")?[A-Za-z]{2}", // The Netherlands
          "[0-9]{2,5}-[0-9]{3,4}",
          "[0-9]{3}\\h+[0-9]{2}",
          "[0-9]{4,6}");

  private static final Pattern ANYWHERE = MixedColumn.shape(CODES);

  /** Away from a place, these would as well be a tax number. */
  private static final Pattern BESIDE_A_PLACE =
      MixedColumn.shape("[0-9]{5}\\h*[-+]?\\h*[0-9]{4}", "[0-9]{3}\\h+[0-9]{3}", CODES);

  private static final String BOXES =
      "BOX|DRAWER|POB|PMB|BAG|POSTFACH|PF|POSTBUS|POSTBOKS|BP|CS|POSTALE?|APARTADO|APDO";

  /** What a number follows that is no postcode. FL is not among them, since it is Florida. */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?:(?<!\\p{L})(?:"
              + BOXES
              + "|APT|APARTMENT|APP|APTO|FLAT|UNIT|SUITE|STE|ROOM|RM|FLOOR|LEVEL|BLDG|BUILDING|BLOCK"
              + "|BLK|LOT|PLOT|SPACE|SPC|OFFICE|DEPT|SHOP|NO|NR|NUMBER|WHG|WOHNUNG|KV|KM|ROUTE|RTE"
              + "|(?:COUNTY|STATE|FARM) (?:ROAD|RD)|(?:US|STATE) (?:HIGHWAY|HWY)|(?<=^|[0-9,] )(?:HWY|CR)|FM"
              + "|TRAILER|TRLR|PH)|#|N[°º])[.:#\\h]*$");

  /** At a line's end, these labels are Italian provinces or Norway. */
  private static final Pattern REGION_AND_CODE =
      Pattern.compile("(?i:RM|NO|CS) (?:[0-9]{5}|0[0-9]{3})");

  private static final Pattern BOX = Pattern.compile("\\b(?:" + BOXES + ")\\b");

  /** As the role of an address spells them. */
  private static final Set<String> STREETS =
      Set.of(
          """
          ST RD AV DR LN PL CT CR CCT CIR CL BD HWY TER SQ GDNS PKWY WAY TRAIL TRL LOOP ROW PIKE \
          ROUTE RTE BROADWAY RUE CHEMIN"""
              .split(" "));

  /** Unlike Broadway, these are no street without a name beside them. */
  private static final Set<String> TOWNS_TOO = Set.of("RUE", "CHEMIN");

  /** A street that the house's number follows. */
  private static final Pattern NUMBER_FOLLOWS =
      Pattern.compile(
          "(?:STRASSE|STR|WEG|GASSE|ALLEE|STRAAT|LAAN|GRACHT|KADE|GATAN|VEJ|VEIEN)[.\\h]*$"
              + "|(?:^|,)\\h*(?:AV|AVDA|AVENIDA|RUA|CALLE|VIA|VIALE|CORSO|UL|ULICA|ULITSA)\\b[^,0-9]*,?\\h*$");

  private static final Pattern HOUSE =
      Pattern.compile("(?<![\\p{L}0-9])[0-9]+[A-Z]?(?![\\p{L}0-9])");

  private AddressLine() {}

  /** The last code that is nothing else's number. {@code roles} are those that the line holds. */
  static @Nullable MatchResult postcodeIn(String line, Set<ColumnRole> roles) {
    boolean street = roles.contains(ColumnRole.ADDRESS);
    Matcher code =
        (street || roles.contains(ColumnRole.TOWN) ? BESIDE_A_PLACE : ANYWHERE).matcher(line);
    MatchResult last = null;
    for (int from = 0; code.find(from); ) {
      String before = line.substring(0, code.start()).toUpperCase(Locale.ROOT);
      if ((!endsInALabel(before)
              || REGION_AND_CODE
                  .matcher(line)
                  .region(Math.max(0, code.start() - 3), line.length())
                  .matches())
          && !(street
              && isAHouse(
                  before, code.group(), line.substring(code.end()).toUpperCase(Locale.ROOT)))) {
        last = code.toMatchResult();
        from = code.end();
      } else {
        // Its end may begin the postcode, as in Apt 320 114 55.
        from = code.start() + 1;
        while (from < code.end() && !Character.isWhitespace(line.charAt(from))) {
          from++;
        }
      }
    }
    return last;
  }

  private static boolean isAHouse(String before, String code, String after) {
    if (!Character.isDigit(code.charAt(0))) {
      return false;
    }
    Matcher end = MixedColumn.BREAK.matcher(after);
    String beside = end.find() ? after.substring(0, end.start()) : after;
    List<String> next = NormalForms.of(ColumnRole.ADDRESS, beside, null);
    boolean numbered = hasAHouse(before) || BOX.matcher(before).find();
    if (next.isEmpty()) {
      return !numbered && code.length() == 4 && NUMBER_FOLLOWS.matcher(before).find();
    }
    Matcher house = HOUSE.matcher(beside);
    if (house.find() && NUMBER_FOLLOWS.matcher(beside.substring(0, house.start())).find()) {
      // The street has its own number, as in 10115 Berlin Hauptstr. 5.
      return false;
    }
    // A saint may begin a town's name.
    boolean saint = next.size() > 1 && next.getFirst().equals("ST");
    boolean town = next.size() == 1 && TOWNS_TOO.contains(next.getFirst());
    if (!town && next.stream().skip(saint ? 1 : 0).anyMatch(STREETS::contains)) {
      return true;
    }
    String later = after.substring(beside.length());
    boolean followsAStreet =
        later.isBlank() && before.chars().anyMatch(Character::isLetter) && !hasALabel(before);
    boolean isJapanese = code.matches("[0-9]{3}-[0-9]{4}");
    return !(numbered || followsAStreet || hasAHouse(later) || isJapanese);
  }

  private static boolean hasAHouse(String text) {
    return HOUSE
        .matcher(text)
        .results()
        .anyMatch(it -> !endsInALabel(text.substring(0, it.start())));
  }

  private static boolean hasALabel(String text) {
    return HOUSE
        .matcher(text)
        .results()
        .anyMatch(it -> endsInALabel(text.substring(0, it.start())));
  }

  private static boolean endsInALabel(String text) {
    int longest = 24;
    return LABEL
        .matcher(text)
        .region(Math.max(0, text.length() - longest), text.length())
        .useTransparentBounds(true)
        .find();
  }
}
