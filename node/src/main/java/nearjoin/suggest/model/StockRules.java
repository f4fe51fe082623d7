package nearjoin.suggest.model;

import static nearjoin.records.roles.ColumnRole.ADDRESS;
import static nearjoin.records.roles.ColumnRole.BIRTH_DATE;
import static nearjoin.records.roles.ColumnRole.DATE;
import static nearjoin.records.roles.ColumnRole.EMAIL;
import static nearjoin.records.roles.ColumnRole.IDENTIFIER;
import static nearjoin.records.roles.ColumnRole.INITIALS;
import static nearjoin.records.roles.ColumnRole.MONTH;
import static nearjoin.records.roles.ColumnRole.NAME;
import static nearjoin.records.roles.ColumnRole.PARCEL;
import static nearjoin.records.roles.ColumnRole.PHONE;
import static nearjoin.records.roles.ColumnRole.POSTCODE;
import static nearjoin.records.roles.ColumnRole.PRICE;
import static nearjoin.records.roles.ColumnRole.REFERENCE;

import java.util.List;
import nearjoin.records.roles.ColumnRole;
import nearjoin.suggest.columns.RecordKind;

/** Cautious rules for a sample that has too few duplicates to learn from. */
public final class StockRules {
  /** The roles of a rule's {@code same}, those that count, and its threshold. */
  private record Stock(List<ColumnRole> same, List<ColumnRole> counted, double threshold) {}

  /** Twins differ only in their given names, which a long surname outweighs. Hence the initials. */
  private static final List<Stock> FOR_OWNERS =
      List.of(
          new Stock(List.of(IDENTIFIER), List.of(NAME), 0.3),
          new Stock(List.of(BIRTH_DATE, INITIALS), List.of(NAME), 0.65),
          new Stock(List.of(BIRTH_DATE), List.of(NAME), 0.75),
          new Stock(List.of(PHONE, INITIALS), List.of(NAME, BIRTH_DATE), 0.6),
          new Stock(List.of(EMAIL, INITIALS), List.of(NAME, BIRTH_DATE), 0.6),
          new Stock(List.of(POSTCODE, INITIALS), List.of(NAME, BIRTH_DATE), 0.65),
          new Stock(List.of(ADDRESS, INITIALS), List.of(NAME, BIRTH_DATE), 0.6));

  private static final List<Stock> FOR_DEEDS =
      List.of(
          new Stock(List.of(REFERENCE), List.of(NAME, DATE), 0.4),
          new Stock(List.of(PARCEL, MONTH), List.of(NAME, DATE, PRICE), 0.5),
          new Stock(List.of(ADDRESS, MONTH), List.of(NAME, DATE, PRICE), 0.7),
          new Stock(List.of(DATE), List.of(NAME), 0.6),
          new Stock(List.of(PRICE, MONTH), List.of(NAME), 0.5));

  private StockRules() {}

  /** Those that these roles allow. */
  public static List<Draft> of(RecordKind kind, List<ColumnRole> roles) {
    return (kind == RecordKind.OWNERS ? FOR_OWNERS : FOR_DEEDS)
        .stream()
            .filter(it -> roles.containsAll(it.same()) && bitsOf(it.counted(), roles) != 0)
            .map(
                it ->
                    new Draft(
                        bitsOf(it.same(), roles),
                        bitsOf(it.counted(), roles),
                        false,
                        (int) Math.round(it.threshold() * Draft.STEPS)))
            .toList();
  }

  private static int bitsOf(List<ColumnRole> some, List<ColumnRole> roles) {
    return some.stream().filter(roles::contains).mapToInt(it -> 1 << roles.indexOf(it)).sum();
  }
}
