package nearjoin.lab.workload;

import java.util.List;

/**
 * Rows of an assessor's table. Every row has the same columns, and most hold one of a few values,
 * drawn independently. So the rows form one family, and only a row's numbers and names are rare.
 */
final class TableRows {
  /** Each is a column's name and then its values, the most common first. */
  private static final List<List<String>> CATEGORIES =
      Resources.lines("table-columns.txt").stream()
          .map(line -> List.of(line.split("\\|")))
          .toList();

  private TableRows() {}

  static Draft row(int office, int index, int region, Dice dice) {
    var row = new Draft("parcel");
    row.add("parcel", Identifiers.parcel(office, index));
    row.add("address", Phrases.address(region, dice));
    row.add("owner", Phrases.person(dice));
    row.add("legal", Phrases.lotAndBlock(dice));
    addValues(row, dice);
    addMeasures(row, dice);
    for (List<String> column : CATEGORIES) {
      row.add(column.getFirst(), column.get(1 + dice.zipf(column.size() - 1, 0.05)));
    }
    return row;
  }

  private static void addValues(Draft row, Dice dice) {
    int land = 100 * (50 + dice.zipf(4_000, 400));
    int buildings = 100 * (200 + dice.zipf(12_000, 1_200));
    row.add("land_value", Phrases.dollars(land));
    row.add("building_value", Phrases.dollars(buildings));
    row.add("total_value", Phrases.dollars(land + buildings));
    row.add("taxes", "$" + Phrases.hundredths((land + buildings) / 100 * dice.between(190, 230)));
    row.add("last_sale", Phrases.recentDate(dice));
  }

  private static void addMeasures(Draft row, Dice dice) {
    row.add("zoning", "R" + (1 + dice.zipf(12, 1)));
    row.add("lot_area", Integer.toString(2_000 + dice.zipf(60_000, 4_000)));
    row.add("living_area", Integer.toString(500 + dice.zipf(4_000, 900)));
    row.add("year_built", Integer.toString(dice.between(1900, 2024)));
    row.add("bedrooms", Integer.toString(dice.between(1, 5)));
    row.add("baths", Integer.toString(dice.between(1, 3)));
  }
}
