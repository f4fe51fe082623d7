package nearjoin.suggest.columns;

import static nearjoin.records.roles.ColumnRole.ADDRESS;
import static nearjoin.records.roles.ColumnRole.BIRTH_DATE;
import static nearjoin.records.roles.ColumnRole.DATE;
import static nearjoin.records.roles.ColumnRole.DESCRIPTION;
import static nearjoin.records.roles.ColumnRole.EMAIL;
import static nearjoin.records.roles.ColumnRole.IDENTIFIER;
import static nearjoin.records.roles.ColumnRole.NAME;
import static nearjoin.records.roles.ColumnRole.PARCEL;
import static nearjoin.records.roles.ColumnRole.PHONE;
import static nearjoin.records.roles.ColumnRole.POSTCODE;
import static nearjoin.records.roles.ColumnRole.PRICE;
import static nearjoin.records.roles.ColumnRole.REFERENCE;
import static nearjoin.records.roles.ColumnRole.SELLER;
import static nearjoin.records.roles.ColumnRole.TOWN;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import nearjoin.records.roles.ColumnRole;

/**
 * How much one office's profile speaks for a column's role. {@link #ENOUGH} places it. A name adds
 * less than that, and nothing if the values do not fit.
 *
 * @param columns all of the office's
 */
record Evidence(RecordKind kind, List<ColumnProfile> columns, int thisYear) {
  static final double ENOUGH = 0.5;

  /** The values rule the role out. */
  static final double IMPOSSIBLE = Double.NEGATIVE_INFINITY;

  private static final double FOR_A_NAME = 0.4;

  /** Half of the owners are older. Half of a register's other dates are not. */
  private static final int LEAST_MEDIAN_AGE = 30;

  double of(ColumnProfile column, ColumnRole role) {
    return ofValues(column, role)
        + (Words.nameSuggests(column.name(), role) ? FOR_A_NAME : 0)
        - (Words.nameSuggestsNoRole(column.name()) || (role == NAME && namesAnotherText(column))
            ? FOR_A_NAME
            : 0)
        + 0.05 * column.filled();
  }

  /** The roles that a column holds beside its main one. */
  Set<ColumnRole> heldBeside(ColumnRole main, ColumnProfile column) {
    Map<ColumnRole, Double> shares = new EnumMap<>(ColumnRole.class);
    if (main == NAME || main == ADDRESS) {
      shares.put(kind == RecordKind.OWNERS ? BIRTH_DATE : DATE, column.share(Shape.WITH_DATE));
      shares.put(IDENTIFIER, column.share(Shape.WITH_CODE));
    }
    if (main == ADDRESS || main == TOWN) {
      shares.put(POSTCODE, column.share(Shape.WITH_POSTCODE) / 3);
    }
    if (main == ADDRESS) {
      shares.put(TOWN, column.share(Shape.WITH_TOWN) / 3);
      shares.put(NAME, column.share(Shape.WITH_NAME) / 3);
    }
    shares.put(EMAIL, column.share(Shape.EMAIL));
    shares.put(
        PHONE, column.share(Shape.WITH_PHONE) + (main == EMAIL ? column.share(Shape.CODE) : 0));
    shares.values().removeIf(it -> it < 0.2);
    shares.keySet().retainAll(kind.roles());
    return shares.keySet();
  }

  private double ofValues(ColumnProfile it, ColumnRole role) {
    boolean text = it.isMostly(Shape.TEXT);
    boolean code = it.isMostly(Shape.CODE) && it.variety() > 0.2 && !namesOnlyABirth(it, role);
    boolean date = it.isMostly(Shape.DATE) && isVaried(it);
    double rowNumber = it.values() > 20 && it.rising() > 0.9 ? 0.4 : 0;
    if ((role == POSTCODE || role == TOWN)
        && kind == RecordKind.DEEDS
        && !Words.nameSuggests(it.name(), role)
        && columns.stream().noneMatch(other -> of(other, ADDRESS) >= ENOUGH)) {
      // A deed has many short numbers and words, and these go only with an address.
      return IMPOSSIBLE;
    }
    if (role == POSTCODE
        && kind == RecordKind.DEEDS
        && it.isMostly(Shape.NUMBER)
        && !Words.nameSuggests(it.name(), role)
        && (it.usualLength() < 0.8 || foretellsText(it) < 0.5)) {
      // An area or a year has the same shape. A postcode has one length, and tells the town.
      return IMPOSSIBLE;
    }
    return switch (role) {
      case NAME, SELLER -> given(text && isVaried(it), ofName(it));
      case BIRTH_DATE ->
          given(
              date,
              thisYear - it.year() >= LEAST_MEDIAN_AGE
                  ? 0.7 + Math.min(0.1, (thisYear - it.year()) / 600.0)
                  : 0.15);
      case DATE -> given(date, 0.6 + 0.05 * it.usualLength());
      case ADDRESS -> ofAddress(it);
      case TOWN ->
          given(
              text,
              0.2
                  + 0.6 * Math.max(it.share(Shape.WITH_POSTCODE), followsPostcode(it))
                  - 0.5 * it.share(Shape.KNOWN_NAME)
                  - (it.distinct() < 10 ? 0.1 : 0));
      case POSTCODE ->
          given(
              mayBePostcode(it),
              0.1
                  + 0.45
                      * it.share(Shape.POSTCODE)
                      * (it.isMostly(Shape.NUMBER) ? it.usualLength() : 1)
                  + 0.4 * foretellsText(it)
                  - rowNumber
                  - it.share(Shape.ROUND_AMOUNT));
      case PHONE -> given(code, 0.2 + 0.6 * it.share(Shape.PHONE) - rowNumber);
      case EMAIL ->
          given(it.share(Shape.EMAIL) > 0.3 && !text && !it.isMostly(Shape.NUMBERED_TEXT), 1);
      case IDENTIFIER ->
          given(code, 0.25 + 0.3 * it.usualLength() - rowNumber - it.share(Shape.ROUND_AMOUNT));
      case PARCEL ->
          given(
              !text && !date && it.variety() > 0.1,
              0.15
                  + 0.45
                      * Math.max(
                          it.share(Shape.MORE_NUMBERS), it.share(Shape.CODE) * it.usualLength())
                  - rowNumber
                  - it.share(Shape.ROUND_AMOUNT));
      case REFERENCE ->
          given(
              code || (it.isMostly(Shape.TWO_NUMBERS) && it.variety() > 0.2),
              0.1 + 0.3 * it.share(Shape.TWO_NUMBERS));
      case PRICE ->
          given(
              it.isMostly(Shape.NUMBER) && isVaried(it),
              0.15 + Math.min(0.6, it.share(Shape.ROUND_AMOUNT) * 1.5));
      case DESCRIPTION -> given(text && it.distinct() >= 20, 0.3);
      default -> IMPOSSIBLE;
    };
  }

  private static double ofName(ColumnProfile it) {
    return 0.2
        + Math.min(0.45, 2.5 * it.share(Shape.KNOWN_NAME))
        + Math.min(0.3, 0.6 * it.variety())
        + 0.2 * it.share(Shape.SEVERAL_WORDS) * it.variety()
        - 0.8 * it.share(Shape.STREET_WORD)
        - it.share(Shape.WITH_POSTCODE);
  }

  private double ofAddress(ColumnProfile it) {
    if (it.isMostly(Shape.NUMBERED_TEXT)) {
      return given(
          isVaried(it),
          (kind == RecordKind.OWNERS ? 0.35 : 0.2)
              + 0.2 * it.variety()
              + Math.min(0.4, it.share(Shape.STREET_WORD) + it.share(Shape.WITH_POSTCODE)));
    } else if (it.isMostly(Shape.HOUSE_NUMBER)) {
      int at = columns.indexOf(it);
      boolean besideAStreet =
          columns.subList(Math.max(0, at - 1), Math.min(columns.size(), at + 2)).stream()
              .anyMatch(other -> other.isMostly(Shape.TEXT) && of(other, ADDRESS) >= ENOUGH);
      return given(!it.isMostly(Shape.POSTCODE), besideAStreet ? 0.55 : 0.15);
    }
    return given(
        it.isMostly(Shape.TEXT) && isVaried(it),
        0.15 + Math.min(0.7, 2 * it.share(Shape.STREET_WORD)));
  }

  /** Where few share a postcode, they are one family, and it foretells their surname too. */
  private double followsPostcode(ColumnProfile text) {
    return columns.stream()
        .filter(
            it ->
                mayBePostcode(it)
                    && text.distinct() < (it.variety() < 0.3 ? 2 : 0.9) * it.distinct())
        .mapToDouble(it -> text.determinedBy().getOrDefault(it.name(), 0.0))
        .max()
        .orElse(0);
  }

  private double foretellsText(ColumnProfile code) {
    return columns.stream()
        .mapToDouble(it -> it.determinedBy().getOrDefault(code.name(), 0.0))
        .max()
        .orElse(0);
  }

  /** Such a column has dates that cannot be read, and strangers share those. */
  private static boolean namesOnlyABirth(ColumnProfile column, ColumnRole role) {
    return Words.nameSuggests(column.name(), BIRTH_DATE)
        && !Words.nameSuggests(column.name(), role);
  }

  /** As in street_name. */
  private static boolean namesAnotherText(ColumnProfile column) {
    return Stream.of(ADDRESS, TOWN, SELLER).anyMatch(it -> Words.nameSuggests(column.name(), it));
  }

  private static boolean mayBePostcode(ColumnProfile it) {
    return it.isMostly(Shape.POSTCODE)
        || (it.values() > 0
            && it.wordsInAValue() <= 2
            && Stream.of(Shape.TEXT, Shape.DATE, Shape.CODE, Shape.EMAIL).noneMatch(it::isMostly));
  }

  private static boolean isVaried(ColumnProfile it) {
    return it.distinct() >= Math.min(20, it.values() / 3.0);
  }

  private static double given(boolean possible, double evidence) {
    return possible ? evidence : IMPOSSIBLE;
  }
}
