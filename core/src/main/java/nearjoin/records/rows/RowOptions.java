package nearjoin.records.rows;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a user can say about the rows of a file or a database.
 *
 * @param excluded the columns to leave out, in any letter case
 */
public record RowOptions(IdRule id, List<String> excluded, CellRules cells) {
  public static final RowOptions DEFAULT =
      new RowOptions(IdRule.DEFAULT, List.of(), CellRules.NONE);

  /** The columns that the options name, apart from the key. */
  public List<String> namedColumns() {
    return Stream.of(
            excluded,
            cells.zerosStripped(),
            cells.dateColumns(),
            cells.booleans(),
            cells.decimalColumns(),
            cells.numberLists())
        .flatMap(List::stream)
        .toList();
  }

  /** The names with a dot whose values leave their place: for the key, or to be left out. */
  public List<String> pathsTakenOut() {
    return Stream.concat(id.keys().stream().flatMap(List::stream), excluded.stream())
        .filter(name -> name.contains("."))
        .distinct()
        .toList();
  }

  /** The other names with a dot. Their values stay in the field that a rule may name. */
  public List<String> pathsRespelt() {
    return namedColumns().stream()
        .filter(name -> name.contains(".") && !Columns.isAmong(name, pathsTakenOut()))
        .distinct()
        .toList();
  }
}
