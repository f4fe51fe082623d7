package nearjoin.client.ingest.rows;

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
    return Stream.of(excluded, cells.zerosStripped(), cells.dateColumns(), cells.booleans())
        .flatMap(List::stream)
        .toList();
  }
}
